# Bug 170: `changesSince` failed after damage on one server

- **Found by** an independent model-written test of the clients.
- **Symptom.** After one flipped bit in a server's change file, its clients got `SnapshotTooOldException` for commits that both peers retained. Typed feeds use the
  same request. `containsTid`, with which the agent checks a snapshot token, accepted a TID that no commit had.
- **Cause.** The server discards the damaged file and all older ones, and answered from its own log alone.
- **Fix.** For `ReadChanges` and `FindTid`, it fetches the batch from a peer with the new command `history.batch`, unless the TID is older than
  `changes.exact_retention`. `ReadChanges` gets `UNAVAILABLE`, which the client retries, until one peer has the batch or all have answered without it.
- **Limit.** `FindTid` treats a TID that no available server retains as older than the change log. A refusal would fail `beginAt` for the TIDs before a restore
  whenever one server is down.
- **Cost.** A silent peer occupies a catch-up thread for up to 6 s, and is then skipped for three times that duration. A server of 0.2 counts as unavailable. While a
  server is down, an unexpired TID that precedes every log gives `UnavailableException` instead of `SnapshotTooOldException`. No format changed.
- **Later.** [Bug 193](bug-193-contains-tid-without-records.md) removed that limit, and [bug 203](bug-203-backoff-skips-healthy-peer.md) replaced the backoff.
- **Tests.** In `DamagedChangeLogTest`: `changesSinceReturnsCommitsThatOnlyPeersRetain`, `changesExpireOnlyOnceEveryPeerHasAnsweredWithoutThem` and
  `containsTidUsesTheRecordsOfPeers`.
