# Bug 144: `restore --force` mishandled a data directory directly in its target

- **Found by** a model's reading of the restore code. The commands reproduced the first symptom, and a test the second. Neither lost data.
- **Symptoms.** Over a cluster with `data_directory = "../data"`, `restore --force` with the same setting exited with 6: "not empty". And it
  moved a running server's data directory, if no `server-N` in the target named it.
- **Cause.** Every data directory outside `server-0` was filled in place, so it had to be empty. Locks were checked only through the
  configurations.
- **Fix.** If a used data directory is an entry of the target, and neither a link nor a mount point, its successor is staged and renamed
  like the other entries. An entry that is a data directory has its lock checked.
- **Unchanged.** A used data directory elsewhere is refused. A replaced configuration with an absolute `data_directory` keeps that path.
- **Cost.** None.
- **Tests.** `RestoreTest.forceReplacesADataDirectoryBesideItsServer` and `forceRefusesTheDirectoryOfARunningServer` fail without the fix.
- **A gap in the first version,** found by an independent model-written test of restores. Only a data directory that had started counted
  as used. So the command refused the one that it had installed itself, with exit code 6, when repeated before a start or after a crash
  between the renames of `data` and `server-0`. Staging and the lock check now apply to every data directory whose creation has
  completed. `RestoreTest.forcedRestoreCanBeRepeatedBeforeTheFirstStart` covers both cases.
