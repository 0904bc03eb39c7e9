# Bug 881: `merge-backup --retention` deleted the last intact base

- **Found by:** a model's independent test of release 0.4, with server processes.
- **Symptom:** With nothing to merge and a damaged newest base, it exited with 0, and nothing could be restored.
- **Cause:** `Retention` read no file.
- **Fix:** It reads the base that becomes the oldest, and the increments up to that base's first restorable TID, unless the caller has just
  read them. A merge that adds no base reads the newest.
- **Cost:** `--follow` reads one more base at each deletion.
- **Test:** `BackupDamageTest.retentionKeepsARestorableBackupAtDamageOfAnyFile`.
