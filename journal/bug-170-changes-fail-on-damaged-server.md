# Bug 170: `changesSince` fails after damage on one server (open)

- **Found by** an independent model-written test of the clients.
- **Symptom.** After one flipped bit in a server's change file, its clients get `SnapshotTooOldException` for commits that both peers retain. No data is lost.
- **Cause.** The server discards the damaged file and all older ones, and answers `CHANGES_EXPIRED`. Neither it nor the client asks a peer.
- **No fix was attempted,** for lack of time. `ClientSession.readChanges` could fetch the batch with a peer command, as the fix for bug 63 does for outcomes.
  It should do so only above the expired TID, since a silent peer would occupy a catch-up thread.
- **Test.** `DamagedChangeLogTest.changesSinceReturnsCommitsThatOnlyPeersRetain` is an expected failure.
