# Bug 103: a promoted read replica counted as full

- **Found by** the simulation, while an independent model-written audit ran more seeds (bug 84). About one membership run in 200 had
  commits refused with `DISK_FULL` although no disk was full. No release has the bug.
- **Cause.** A read replica reports `Long.MAX_VALUE` available bytes. The fix of bug 38 stopped halving that number, so adding the
  bytes written in the term overflowed. From its promotion to its next report, the server then counted as a full voter.
- **Fix.** The sum saturates.
- **Test.** `DiskBudgetTest.promotedReplicasHaveRoomUntilTheirNextReport`.
- **Cost.** None.
