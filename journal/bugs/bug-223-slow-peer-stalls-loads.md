# Bug 223: a slow peer stalls unrelated loads

- **Found by** an independent model-written test of the fix for [bug 207](bug-207-silent-peer-stalls-loads.md).
- **Symptom.** A server had a damaged change file, and its first peer's replies were limited to 4 Mbit/s. While 30 clients called `changesSince`,
  another client's load of 100 KB took 7.6 s, against 80 ms without the damage. No answer was wrong.
- **Cause.** `PeerBackedChangeLog` asks the peers in a fixed order, and a peer's timeout grows with its last reply's duration.
  The requests queue for the catch-up threads while they hold reply memory that loads need.
- **Fix.** A request that this server cannot answer moves to a queue for reads from peers, which has no catch-up thread and no memory of the
  loads ([streams.md](../streams.md)). Peers are asked in the order of their last reply's duration.
- **Cost.** That queue takes two load threads, so with `storage.load_threads` of 2 or less a slow peer still delays loads. The original scenario was not measured again.
- **Tests.** `ReadQueueTest.readsThatWaitForASlowPeerDelayNoLoadAndNoCatchUp` and `PeerBackedChangeLogTest.fastPeerIsPreferredToASlowPeer`.
