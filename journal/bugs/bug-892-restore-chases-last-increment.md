# Bug 892: a restore beside a quiet `--follow` did not end

- **Found by:** a model's independent test of release 0.4, with server processes.
- **Symptom:** With 1.2 s for each read, it read the manifest and a deleted increment in turn.
- **Cause:** The last increment is replaced every second, and was deleted at once.
- **Fix:** It is deleted a minute later, or at the writer's exit. The search for its replacement begins with the manifest's own list.
- **Cost:** Up to 60 more files of at most 1 MiB.
- **Test:** `BackupStepOrderTest.replacedIncrementStaysForARestoreThatHasReadItsManifest`.
