# Bug 203: a damaged server skipped the only peer with its change records

- **Found by** an independent model-written test of the fix for [bug 170](bug-170-changes-fail-on-damaged-server.md), which introduced it.
- **Symptom.** One server had a damaged change file. One peer was paused during a request and resumed, and then the other was stopped. For up to 18 s,
  `changesSince` threw `UnavailableException`, and `containsTid` accepted any TID ([bug 193](bug-193-contains-tid-without-records.md)).
- **Cause.** A peer was skipped for three times the duration of its failed request, even if it had recovered.
- **Fix.** After a failure, a request that skips the peer starts a probe on another thread, one at a time. The peer is used again once a probe succeeds.
- **Rejected without a trial.** Asking skipped peers last would let a silent one occupy every catch-up thread whenever no other has the records.
- **Cost.** The first request after a peer's recovery is refused and retried, and the probe's batch is discarded.
- **Test.** `PeerBackedChangeLogTest`.
