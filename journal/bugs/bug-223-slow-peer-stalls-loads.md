# Bug 223: a slow peer stalls unrelated loads (open)

- **Found by** an independent model-written test of the fix for [bug 207](bug-207-silent-peer-stalls-loads.md).
- **Symptom.** A server had a damaged change file, and its first peer's replies were limited to 4 Mbit/s. While 30 clients called `changesSince`,
  another client's load of 100 KB took 7.6 s, against 80 ms without the damage. No answer was wrong.
- **Cause.** `PeerBackedChangeLog` asks the peers in a fixed order, and a peer's timeout grows with its last reply's duration.
  The requests queue for the catch-up threads while they hold reply memory that loads need.
- **No fix was attempted.** Ordering the peers by reply duration would help only if a fast peer has the records. A full fix must release the reply memory
  while a request waits for a peer, which changes the heap accounting and could not be tested before the release.
- **Test.** `PeerBackedChangeLogTest.fastPeerIsPreferredToASlowPeer`, an expected failure. It covers the choice of the peer, not the reply memory.
