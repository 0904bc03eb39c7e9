# Bug 882: one damaged file of the newest base hid an intact older base

- **Found by:** a model's independent test of release 0.4, with server processes.
- **Symptom:** `restore` and `merge-backup` exited with 4 beside an intact older base and all increments.
- **Cause:** Only one base was tried, and any `--to` needed a file of the oldest base's change log.
- **Fix:** They try each base that covers the target: by a replay, the shortest first, and then by its history. A damaged increment skips
  the other replays. A damaged change log counts as commits without times.
- **Cost:** A failed attempt costs the time to copy that base.
- **Test:** `BackupDamageTest.retentionKeepsARestorableBackupAtDamageOfAnyFile`, `timeAfterTheOldestBaseNeedsNoneOfItsFiles`.
