# Bug 183: `restore --force` moved its own inputs

- **Found by** an independent model-written test of restores.
- **Symptom.** `--input` or `--authority` was inside the target, and the command was killed after it had moved the old entries aside.
  Its repetition exited with 2, because that path was missing. An uninterrupted run also moved its backup into `replaced-<time>`.
- **Cause.** The entries to replace included those that contain the command's inputs.
- **Fix.** The entry with the backup stays, unless it is part of the old cluster. While `.restoring` exists, a missing input inside the
  target is read from the newest `replaced-<time>` that has it, and a warning names that path.
- **Symbolic links.** The first fix compared paths as text, so a link in `--input` or `--directory` defeated it. `PathAliases` now resolves
  one link at a time, which also works once the file has moved. `RestoreTest.linkedBackupInTheTargetIsNotMovedAside` and
  `interruptedRestoreFindsAMovedInputThroughALink` fail without it.
- **Cost.** None.
- **Tests.** `RestoreTest.backupInTheTargetIsNotMovedAside` and `interruptedRestoreFindsTheInputsThatItMovedAside` fail without the fix.
