# Bug 200: a copy that had run once could replace its original unnoticed

- **Found by** an independent model-written test of the fix of bug 184.
- **Symptom.** An old copy of a standalone server's directory ran once, and was then moved to the original's path. It started without 20 of 23 saved objects.
  So did a snapshot from before a rename, once any copy had run.
- **Cause.** A start checked the renamed marker of the directory in which its log last ran, but not that of its current directory.
- **First fix.** It checked both. It skipped the second only if the directory in which the log last ran still exists, because a new copy may reuse a deleted copy's path.
- **What that left.** A copy still started if it had counted as many writes, and any copy did after a reboot. An intact original at the path of a deleted copy
  was refused. This entry called that unfixable, since only the operator knows which of two copies counts. That assumed that both may run under one cluster ID.

## A copy never runs under the original's cluster ID

The first start records what a rename keeps and a copy does not. After a mismatch only `member recover` continues, as a new cluster with a margin of
OIDs and TIDs. Each cluster ID then needs one marker, so the path hashes and renamed markers of bugs 110, 184 and 200 are deleted.

| Recorded | Verdict |
|---|---|
| An inode number | `cp -a` changed it, but `tar` into a deleted directory's place reused it |
| The inode number and birth time of `log/state` | Where a file system has no birth time, the JDK reports the last modification, and the second start would be refused |
| Both values of an empty file | Constant in either case, but `rsync` leaves an equal file alone while it replaces the others |
| The inode number of `log/state`, and the birth time of the empty `log/origin` | Chosen |
| The device number too | Changes with the order in which disks are found |

The values are in `log/state` and not in `identity.toml`, so they follow a log on another disk, and an old copy of the log alone is refused too.

- **Older directories** record the values at their first start. A marker of 0.3 counts only for the directory that it names, since that release let a copy write it.
- **Cost.** A move to another file system makes a new cluster. Tests that roll a standalone server back to check its clients now do so in place (`MachineFaults`).
- **The remainder.** A block-level snapshot, or `cp` over the existing files, followed by a reboot, equals a machine that was switched off before the later commits.
  So does a copy from before the values were recorded.
- **Tests.** `RolledBackDirectoryTest`, whose `rollbackInPlaceWithARebootCountsAsIntact` is the remainder, and `CopiedDirectoryTest`. They replace the tests that let copies run side by side.
