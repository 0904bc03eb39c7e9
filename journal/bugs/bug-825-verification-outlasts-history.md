# Bug 825: a run's verification let the history expire

- **Found by:** a model's independent test of release 0.4, with server processes.
- **Symptom:** A run that read the backup for longer than the rest of `history.retention` failed, and no later run could continue the
  backup.
- **Cause:** It read every file before it added the first increment.
- **Fix:** Every step whose time grows with the backup runs beside the increments ([backup-evidence.md](../backup-evidence.md)).
- **Rejected:** A pin of the backup's end. It holds versions but not the change log, and has a maximum age.
- **Cost:** A damaged backup gains increments before the run reports the damage. `--follow --verify` delays its first success instead of its
  first increment.
- **Test:** `BackupStepOrderTest.incrementsContinueWhileTheStorageIsSlow`.
