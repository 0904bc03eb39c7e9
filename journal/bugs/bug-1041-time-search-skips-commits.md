# Bug 1041: a restore to a time omitted commits before the first increment

- **Found by:** a model's independent test of release 0.4, with server processes.
- **Symptom:** The first backup began while a large commit was being logged. `restore --to TIME` exited with 0, without the small commits
  that had passed the large one.
- **Cause:** A server's checkpoint stays behind during such a commit, so the base's `lastTid` preceded the start of the increments. The
  search read the base's change log only up to `lastTid`.
- **Fix:** It reads it up to the start of the increments, and refuses the time if the log ends earlier.
- **Cost:** The search reads more of the base's change log. A time that this log does not reach is now refused. Not timed.
- **Test:** `BackupStepOrderTest.timeSelectsTheCommitsBetweenACheckpointAndTheFirstIncrement`.
