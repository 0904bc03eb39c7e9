# Bug 224: repeated restarts fill a nearly full disk with log segments

- **Found by** an independent model-written test of restarts on a nearly full disk, at 9bea3a01.
- **Symptom.** A standalone server whose free space was at `storage.min_free_space` restarted repeatedly, without commits. Each start allocated another
  32 MiB segment, until starts exited with `No space left on device`: from restart 5 with a limit of 64 MiB, and from restart 42 with the default.
  Once space was freed, the server started with its data intact. Replicated servers and release 0.2 were not tested.
- **Cause.** Every start begins a new segment. `SegmentFiles.purgeThrough` releases segments only in memory, and their headers stay valid until the files
  are reused or deleted. The next start therefore links them into the log again, and cannot reuse them. Surplus spare files are deleted only after a minute.
- **Fix.** The background task that prepares spare files writes the oldest segment's sequence to `state`. A start releases the segments before it, except those
  that its checkpoint needs, so neither an older checkpoint nor a reused sequence number can cost an entry.
- **A second cause.** With only that, the test still failed. A record stores the commits that preceded it, so each start began its segment at the same old
  commit point, and nothing could be purged at all. A start now commits through its checkpoint, if the log has that entry in the same term.
- **Rejected.** Zeroing the headers of purged files would damage their hard links in `damaged/`. Purging at the start by the usual policy would ignore the holds of
  store copies, which their owners renew within 3 s. Saving the point only with other writes of `state` misses a follower, which may make none.
- **Cost.** One write of 4 KiB for each purge, on no commit's thread.
- **Crash loops.** On real servers, 12 restarts after SIGTERM then left 7 files instead of 13. After SIGKILL they still left 13, since no process lived until a checkpoint.
  So a spare file is now allocated only while the space for another remains. Beyond that a start takes an empty file, which grows by its records, and the first checkpoint
  frees the rest. Shrinking the previous segment at a start was rejected: a short file is a sign of damage ([bug 123](bug-123-truncated-segment.md)).
- **Tests.** `SegmentReuseTest.reusesPurgedFilesAcrossRestarts`, in which 20 restarts left 22 files and now leave at most 6, `restartsWithoutAPurgeDoNotFillTheDisk` and `startKeepsPurgedSegmentsThatAnOlderCheckpointNeeds`.
