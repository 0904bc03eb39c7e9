# Bug 886: a new replica with a full disk made the voters give up their history

- **Found by:** a model's independent test of release 0.4.
- **Symptom:** The replica's disk filled after its store copy. The primary's log grew to 544 MiB with a `retained_size` of 128 MiB, and the horizon rose.
- **Cause:** The replica renewed its log holds without progress. Holds yield at twice `storage.min_free_space`, but history did at 4 times. Above 64 GiB
  of history, the log for one dead voter could shorten it too.
- **Fix:** The log beyond its reserve counts as free when history is judged, so it always yields first ([design](../full-disk-recovery.md)). A member
  that has neither copied nor applied anything for 5 minutes releases its holds.
- **Rejected:** Ending holds at 4 times the setting. A copy could then never finish on a cluster whose history keeps the disks near that mark.
- **Cost:** A member that was stalled for that long may need a second copy.
- **Test:** `RetentionTest.heldEntriesAndSurplusFilesCountAsReleasable` and `RemoteLogHoldsTest`.
