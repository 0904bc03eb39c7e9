# Bug 893: with a lower `storage.min_free_space`, deleted space was never reclaimed

- **Found by:** a model's independent test of release 0.4.
- **Symptom:** With a limit of 64 MiB, 185 MiB were deleted on a nearly full disk and history was trimmed. Only 31 MiB became usable.
- **Cause:** Every compaction needed twice the sum of its current bytes and 32 MiB, whatever the setting kept free. That margin is right for a segment
  that then waits for the horizon, but not for one that can be deleted at once.
- **Fix:** Without that margin, the compactor chooses among the segments whose superseded records have all expired and whose current bytes fit, with
  8 MiB for a checkpoint. It writes that checkpoint itself, and spare files above a quarter of the free space are deleted at once. Chains are merged
  likewise once no history is left. Raising the horizon and deleting a segment take no lock that a waiting write holds. The commit limit is at least
  two segments ([design](../full-disk-recovery.md)).
- **Consequence:** A segment can now be deleted during an export's checkpoint, so the exported manifest lists only the segments that were linked.
- **Rejected:** Refusing a lower setting. Segments grow with the store, so a setting that was valid at the start would become too low.
- **Cost:** One checkpoint of the store for each compaction, while less than about four segments are free.
- **The original case still fails,** in 9 of 9 runs on c92ded15, bc565ad8 and later commits. It fills the disk after the deletion, trims, and expects room for 80 MiB more; it gets about 31.
  History now yields by itself on a full disk, so the filling step already reuses the space: in one instrumented run it saved 208 MiB after the deletion of 215, of which 128 came from
  compaction. About 85 MiB of garbage stay, because the compactor tolerates two segments and 8% of the current bytes even while commits are refused. Compacting
  segments with a quarter of garbage on a full disk would free that too; it was not tried, since a blocked compaction makes the cluster shorten its history.
  `FullStoreTest.reclaimsHalfEmptySegmentsWithinTheAllowanceOnAFullDisk` is expected to fail.
- **Test:** `FullStoreTest.reclaimsScatteredDeletionsWithTheSpaceOfOneCompaction`; on 0.4 it frees nothing at 25, 50 and 75% deleted.
