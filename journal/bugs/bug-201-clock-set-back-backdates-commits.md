# Bug 201: `restore --to TIME` gave a later state after a clock was set back

- **Found by** an independent model-written test of the fix of [bug 180](bug-180-departed-client-backdates-commits.md).
- **Symptom.** A standalone server started 3 days ahead, and its clock was then set to 8 s behind. A restore held commits that were requested
  8 s after its target, although a client with a correct clock was connected.
- **Cause.** A commit records two of the three times: the cluster's and the earliest. A client between them was ignored. The restore dropped
  the cluster's time as future, and took the wall clock's as exact.
- **Fix.** Such a client marks the commit as disputed by a client, so a restore keeps both times and refuses a target between them.
- **Rejected.** Counting every client that is ahead of the wall clock would include a departed one that had shared the wrong clock, and
  refuse restores after an exact correction.
- **Cost.** One more pass over the readings for each log entry, in the 10 minutes after a backward step.
- **Test.** `ClusterClockTest.clientBetweenBothTimesDisputesAWallClockThatWasSetBack` fails without the fix.
