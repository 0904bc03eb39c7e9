# Bug 141: a start that refused its log had already altered the store

- **Found by** an independent model-written test of the log's fixes.
- **Symptom.** A standalone server that refuses its damaged log must change nothing. But it had deleted the store segment that it wrote
  after its last checkpoint, which may have held the only other copy of the commits that the log lost.
- **Cause.** The replica opens before the log starts. Opening the store deletes the segments that its manifest does not list.
- **Fix.** `Replica` has a standalone server's log checked against the checkpoint first, by the code that `DurableLog.recover` uses.
- **Unchanged.** No command reads records beyond the manifest; `member recover` only preserves them.
- **Cost.** A standalone server's start reads the log after the checkpoint once more. The time was not measured.
- **Test.** `RefusedStartTest` fails without the fix.
