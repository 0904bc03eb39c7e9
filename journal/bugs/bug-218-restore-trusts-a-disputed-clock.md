# Bug 218: `restore --to TIME` trusted a clock that a client had disputed

- **Found by** an independent model-written test of the fixes of [bug 201](bug-201-clock-set-back-backdates-commits.md) and
  [bug 57](bug-57-slow-standalone-clock.md).
- **Symptoms.** A standalone server started 3 days ahead, was corrected, and its machine paused for 8 s while a client of 0.2 committed.
  A restore held commits from 8 s after its target. Another server started 8 s fast, and its wall clock stepped 3 days ahead.
  A restore lacked the commits of the 8 s before its target.
- **Cause.** A commit records two of three times, and a restore discards one that is days ahead unless a client's flag is set. A ping's
  reading has no upper bound, so it never counted as lying between the two. A clock on the other side of the cluster's time was ignored.
- **Fix.** The two times bound the cluster's time, the wall clock and the disputing client. If the cluster's time lies between the others,
  the commit has no time; its TID still follows the cluster's. The flag is set by every reading that is ahead of a wall clock that was
  set back, except a reading of the server's own clock from before that step. The record's layout is unchanged.
- **Rejected.** Setting only the flag leaves the client's time outside the recorded interval, so a sparse commit is still misdated.
  Recording the two extremes would let a client change the time that `tidemark changes` shows.
- **Cost.** With two wrong clocks, commits can lack a time for the 10 minutes after a step. A restore needs a TID for that period.
- **Tests.** `ClusterClockTest.recordedTimesBoundEveryClock` combines 7 errors each of the server's and the client's clock, before and after
  a step; 91 of its 343 cases fail without the fix. It replaces the case of `standaloneServerRecordsAClientsTimeAfterAStep` that expected
  an earlier wall clock to be ignored. `PingClockTest.pauseDisputesAWallClockThatWasSetBack` fails without the fix too.
- **What remains,** as part of bug 57. Of clients on both sides of the server's time, only the latest is recorded. Two times that include
  the server's cannot bound both. Recording no time was not tried: two wrong clients would erase a correct server's times for 25 hours.
  Expected failure: `ClusterClockTest.fasterClientDoesNotOverruleACorrectClientOfAFastServer`.
