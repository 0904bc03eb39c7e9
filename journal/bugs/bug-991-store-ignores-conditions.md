# Bug 991: an object store that ignores conditional writes was accepted

- **Found by:** a model's comparison of the code with S3's documentation, and shown against a mock.
- **Symptom:** Nothing then excluded a second writer, whose cleanup deletes the first one's files.
- **Cause:** The writer assumed `If-Match` and `If-None-Match`.
- **Fix:** It writes a file of its own with each false condition, and exits with 2 if one succeeds.
- **Rejected:** Testing on the manifest, which such a store would overwrite.
- **Cost:** Three writes and one delete for each run.
- **Test:** `BackupStepOrderTest.objectStoreThatIgnoresAConditionIsRefused`.
