# Bug 65: an interrupted `recover`, `convert` or `restore` could not be repeated

- **Found by:** an independent model-written test of the operator's commands.
- **Symptom:** The repeated command exited with 6, although its directory held no usable cluster.
- **Cause:** `recover` and `convert` built each `server-N` in the target itself. `restore` took the entries that it had already renamed for foreign contents.
- **Fix:** All three use `StagedCluster`, which builds in a subdirectory and renames the entries last. While that subdirectory exists, a repeated command moves aside the entries that it could have installed, provided that none of their servers has started. It builds them again, because the source may have committed since. An offline command that runs as root gives its files to the data directory's owner.
- **Regressions of the first fix,** each reproduced by a test:
  - A target with a `certificates/` directory failed in the middle of the renames. The issued directories now join it, and a collision is refused before any rename.
  - `.restoring` implied `--force`, also for a cluster with commits.
  - A relative `data_directory` outside `server-0` was resolved against the staging directory, and an external one blocked the repetition. It is now made absolute, and holds a file `unfinished` that names the target until the command ends.
- **Cost:** None.
- **Tests:** `InterruptedRecoveryTest`; `RestoreTest.restoreCanBeRepeatedAfterItsLastRename`, `markerDoesNotReplaceForeignFilesOrAClusterThatHasStarted`, `dataDirectoryInTheTargetIsNotMovedAside` and `forceRefusesARunningServerWithAnExternalDataDirectory`.
