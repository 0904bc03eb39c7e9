# Bug 17: a checkpoint beyond the log made members differ

- **Found by** an independent model-written test of checkpoints.
- **Symptom.** A standby took a checkpoint while its log writes were blocked, and the other two disks were lost. It was elected, reused
  the indexes between its log's end and its checkpoint, and skipped those entries itself. `status` said Healthy.
- **Cause.** Elections and log matching looked only at logs, although the state proves that a later entry was committed.
- **Fix.** `Elections` withholds each request and grant for a log that ends before the server's checkpoint or installed copy. While a majority
  of the disks is intact, such a log cannot win anyway. `RaftDriver.checkHistory` also compares the primary's entries with that position.
- **Rejected.** A checkpoint that waits for the log would not cover store copies, which are always ahead of it. It would also discard the
  last evidence of the commit, which `member recover` now keeps.
- **Tests.** `DivergedHistoryTest.checkpointBeyondEveryLogPreventsAnElection` and `checkpointBeyondTheLogIsComparedWithTheLeadersLog` fail without the fix.
- **Cost.** After such a loss there is no primary until an operator runs `member recover`; the server's log says so. No format changes.
