# Bug 542: one paused server slowed every old read of another

**Found by** a model-written probe of a server without history.

**Symptom.** With the first of its two peers paused, 15 reads of old snapshots took 16.7 s, against about 9 ms each otherwise. An undo reads one such version for each object.

**Cause.** `PeerRetries` asked the members in a fixed order, and each request to the silent one waited for its timeout of 1 s. That had served only rare repairs.

**Fix.** A peer whose last request has failed is asked last, until it answers.

**Test.** `PeerRepairTest.asksSilentPeerLast`.
