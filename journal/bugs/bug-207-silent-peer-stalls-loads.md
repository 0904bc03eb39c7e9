# Bug 207: a silent peer stalled unrelated loads for 6 s

- **Found by** an independent model-written test of the fix for [bug 170](bug-170-changes-fail-on-damaged-server.md), which introduced it.
- **Symptom.** In a restored cluster with a paused standby, 30 calls of `beginAtLeast` with TIDs from before the backup delayed another client's load of
  100 KB by 6.2 s. So did `changesSince` on a server with a damaged change file.
- **Cause.** Each request waited for the silent peer's timeout, and held reply memory that the load needed.
- **Fix.** No peer is asked for a TID up to the restore ([bug 193](bug-193-contains-tid-without-records.md)). Other requests wait for a peer for 250 ms,
  plus twice the duration of its last reply. After that, only [probes](bug-203-backoff-skips-healthy-peer.md) wait for it.
- **Cost.** A batch that arrives later is discarded, and fetched again at the client's retry. Loads can still wait for that shorter timeout, once per outage.
- **Tests.** In `PeerBackedChangeLogTest`: `silentPeerBlocksNoCallerAndIsUsedOnceItAnswers` and `slowPeerSuppliesItsBatch`. `CatchUpReaderTest.tidsUpToTheRestoreNeedNoPeer`.
