# Bug 830: a paused writer aborted its successor's uploads

- **Found by:** a model's independent test of release 0.4, with server processes.
- **Symptom:** The second run exited with 3, `NoSuchUpload`.
- **Cause:** The cleanup listed files before its conditional write of the manifest, but uploads after it.
- **Fix:** It lists both before.
- **Test:** `BackupStepOrderTest.cleanupListsUploadsBeforeItProvesThatItIsTheWriter`.
