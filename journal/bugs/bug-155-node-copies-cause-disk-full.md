# Bug 155: Node copies caused `DISK_FULL` on a disk with enough space

- **Found by** an independent model-written test of the fix for bug 9. No release has this bug.
- **Symptom.** On a standalone server with 60 MiB above `storage.min_free_space`, 200 map commits that added 5 MiB wrote 120 to 160 MiB
  of node copies. About 135 were refused, and commits resumed only after the second checkpoint.
- **Cause.** The copies were sized to fit inside `storage.min_free_space`, but lowered the free space that is compared with it.
- **Fix.** Each sample of the disk space includes the size of `state/node-copies/`, up to a quarter of the setting, and
  `DiskSpace.getAvailableBytes` counts it as part of the setting. All 200 commits are saved.
- **Related fix.** An I/O error from listing that directory prevented a start. `NodeCopyFiles.repairStore` now logs it and continues.
- **Unchanged.** The status, the metrics, the allocated reserve and the shortening of history use the file system's free space. After a
  restart, old and new copies together can exceed the quarter until the second checkpoint; the excess counts as used space.
- **Cost.** A standalone server lists the directory twice per sample, every 20 ms, off the commit path. Its commits may leave as little as
  three quarters of `storage.min_free_space` free.
- **Tests.** `NodeCopySpaceTest` and `NodeCopyFilesTest.unlistableDirectoryIsSkipped` fail without the fixes.
- **Superseded.** The [node mirror](bug-09-write-into-damaged-leaf.md) replaced the copies, and this fix and its tests were removed with them.
  The same case saves all 200 commits, which use 9 MiB.
