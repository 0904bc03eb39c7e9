# Bug 180: a closed connection's clock reading backdated commits

- **Found by** an independent model-written test of the fix of [bug 57](bug-57-slow-standalone-clock.md), which introduced it.
- **Symptom.** A standalone server started with a clock 3 days ahead. A client connected and left, and the server's machine paused for
  8 s with all its clocks. `restore --to TIME` included commits that were requested 8 s after the target.
- **Cause.** The closed connection's reading was extrapolated with the clock that had stopped, and became the commits' alternative time.
  The restore dropped the server's time as over a day in the future, and treated the remaining lower bound as exact.
- **Fix.** The flag that keeps a restore from dropping either time is also set if a client supplies an earlier alternative that the
  server's wall clock does not confirm. The restore refuses a target between the two. The record's layout is unchanged.
- **Rejected.** Preferring the newest reading still takes a client with a slow clock as exact.
- **Cost.** Times at which a standalone server's clock is days ahead are refused, as they are if it is hours ahead; a TID still works.
- **Tests.** `ClusterClockTest.earlierAlternativeIsAClientsUnlessTheWallClockAgreesWithIt` fails without the fix.
  `TimeTargetTest.clientsLowerBoundDoesNotDateACommitOfAServerThatIsDaysAhead` covers the refusal.
