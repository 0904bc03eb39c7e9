# Bug 811: a copy that outlived a restore succeeded with a gap

- **Found by:** a model's independent test.
- **Symptom:** It continued at transaction 21 in a database that had 10.
- **Cause:** Each step required only a higher serial than the last copied one.
- **Fix:** Each step names its predecessor: the last serial that the storage has copied or has returned from `lastTransaction`. The vote
  fails if the database's position is lower. That also covers `restore` and a restore between `lastTransaction` and the copy.
- **Same mistake:** The parts of a split transaction read no position. They now vote with a snapshot, which a restore ends.
- **Cost:** A split transaction also fails if the agent discards its cache. An incremental copy resumes it.
- **Test:** `test_copy_does_not_continue_after_a_restore`.
