# Bug 884: a voter that caught up filled its own disk

- **Found by:** a model's independent test of release 0.4.
- **Symptom:** After a pause of 30 s, a voter replayed until its disk was at 0, and stayed there beside 420 MiB of expired history.
- **Cause:** The store's horizon rose only after a checkpoint, which waited for space and held the lock that deletions need. Nothing slowed the replay.
- **Fix:** The replay pauses and takes a checkpoint while there is space. If the disk is full nevertheless, the horizon rises without one, and deletions
  do not wait for it ([design](../full-disk-recovery.md)). In the reproduction the voter now serves, with 407 of 800 MiB free.
- **Cost:** As for [bug 844](bug-844-full-standby-never-recovers.md).
- **Test:** `SmallDiskTest.everyMemberServesAgainAfterATrim` and `FullStoreTest.reportsSizesAndDeletesSegmentsWhileACommitIsBlocked`.
