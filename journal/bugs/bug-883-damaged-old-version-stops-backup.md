# Bug 883: one damaged superseded version stopped a standalone server's backup

- **Found by:** a model's independent test of release 0.4, with server processes.
- **Symptom:** Every run exited with 4 and saved no later commit, although `verify` found no problem.
- **Cause:** Only expired history led to an increment with just its two ends.
- **Fix:** So does a version that no server can read. The warning names the damage.
- **Remains:** The gap reaches from at most 32 MiB of commits before the damage to the run's target. A narrower one needs the TID that
  superseded the version, which the refusal does not name.
- **Cost:** The commits inside the gap cannot be restored singly.
- **Test:** `BackupDamageTest.damagedOldVersionOnTheOnlyServerLeavesAGap`.
