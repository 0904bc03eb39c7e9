# Bug 827: a run deleted the previous base without reading the new one

- **Found by:** a model's independent test of release 0.4, with server processes.
- **Symptom:** The storage changed one bit of a new base. The run exited with 0, and nothing could be restored.
- **Cause:** New files were checked only by their sizes, and new increments and the manifest not at all.
- **Fix:** `Repository.writeFile` reads every file back before a manifest can list it, and the manifest is read back too. A directory's
  files are first evicted from the page cache. Options and cost: [backup-evidence.md](../backup-evidence.md).
- **Test:** `BackupDamageTest.runFailsIfTheStorageChangesAnyKindOfFileThatItWrites`, `runFailsIfTheStorageChangesItsManifest`.
