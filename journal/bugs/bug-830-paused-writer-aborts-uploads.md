# Bug 830: a paused writer aborted its successor's uploads

- **Found by:** a model's independent test of release 0.4, with server processes.
- **Symptom:** The second run exited with 3, `NoSuchUpload`.
- **Cause:** The cleanup listed files before its conditional write of the manifest, but uploads after it.
- **Fix:** It lists both before.
- **Cost:** None; the two listings only changed their order.
- **Test:** `BackupStepOrderTest.cleanupListsUploadsBeforeItProvesThatItIsTheWriter`.
