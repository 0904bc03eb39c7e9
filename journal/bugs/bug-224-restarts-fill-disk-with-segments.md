# Bug 224: repeated restarts fill a nearly full disk with log segments (open)

- **Found by** an independent model-written test of restarts on a nearly full disk, at 9bea3a01.
- **Symptom.** A standalone server whose free space was at `storage.min_free_space` restarted repeatedly, without commits. Each start allocated another
  32 MiB segment, until starts exited with `No space left on device`: from restart 5 with a limit of 64 MiB, and from restart 42 with the default.
  Once space was freed, the server started with its data intact. Replicated servers and release 0.2 were not tested.
- **Cause.** Every start begins a new segment. `SegmentFiles.purgeThrough` releases segments only in memory, and their headers stay valid until the files
  are reused or deleted. The next start therefore links them into the log again, and cannot reuse them. Surplus spare files are deleted only after a minute.
- **Remedy.** Free space on the log's file system, and start the server again. Never delete segment files manually. A longer uptime helps only in part:
  in one run, 8 segments fell to 6 within 75 s, and there were 9 after the next start.
- **No fix was attempted,** for lack of time before the release.
- **Test.** `SegmentReuseTest.reusesPurgedFilesAcrossRestarts`, an expected failure: 20 restarts, each after a purge, leave 22 files.
  Its control, `reusesPurgedFilesWithoutRestarts`, begins as many segments in one process and leaves at most 6. They cover the file count, not the exit on a full disk.
