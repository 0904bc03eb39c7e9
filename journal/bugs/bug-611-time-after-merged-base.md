# Bug 611: `restore --to TIME` refused a time just after a merged base

**Symptom.** Once a merged base was the oldest, every time between its end and the next commit was refused as undecidable.

**Cause.** `merge-backup` wrote an empty change log, so the base's last commit had no time.

**Fix.** The change log holds that commit's record, and the start of a later epoch. Without a new commit, nothing is merged. No format changed.

**Rejected.** The base's `timeMicros` is the backup machine's clock, which the promise about times does not trust.

**Test.** `BackupLifecycleTest.timeBetweenAMergedBaseAndTheNextCommitSelectsTheBase`.
