# A reference to a restored object was refused as dangling

- **Found by:** a model's run of the simulation, at seed 317, after the fixes for [full disks](../full-disk-recovery.md) had shifted its schedule. No disk was full.
- **Symptom:** A commit referred to an object of its snapshot. Others deleted that object and undid the delete. The commit got `DANGLING_REFERENCE`
  ("was never created"), which is not retried, instead of a conflict.
- **Cause:** The validation in memory found the target deleted. The one on the disk read its TID again after the undo, and took any TID that was no
  later delete for an object that never existed.
- **Fix:** A target that existed at the snapshot and was written since is a conflict.
- **Cost:** None on the path of a commit whose targets are unchanged.
- **Test:** That seed failed without the fix and passed with it. It depends on the schedule, and there is no scripted test yet.
