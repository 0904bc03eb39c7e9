# Bug 147: a member with a missing log segment started verified

- **Found by** a model's reading of the log's recovery, and then reproduced on a simulated disk.
- **Symptom.** A segment after the checkpoint was missing. The member started verified and without a warning, and reused the files before the gap.
  No loss was found: the log still ends where it did, so its votes are right, and the entries before it are committed.
- **Cause.** Only the segments after the last gap are linked, and those were intact.
- **Fix.** A log that begins after the server's checkpoint is damaged. The member links its files into `damaged/`, starts unverified and copies the store.
  It keeps the entries after the gap, which say more in an election than those before it.
- **Limit.** A server without any checkpoint cannot tell a gap from a purge. It stays verified, as in [bug 100](bug-100-leader-without-store.md).
- **Cost.** Such a member, or one whose `state/` alone was rolled back behind its log, gives no majority until the others have verified it.
- **Test.** `DamagedLogTest.memberWithMissingSegmentStartsUnverifiedAndKeepsTheEarlierSegments`.
