# Bug 828: `--follow` added no commit while it listed the backup

- **Found by:** a model's independent test of release 0.4, with server processes.
- **Symptom:** Listings of 20 s gave 21 s without a commit, twice for each base.
- **Cause:** The cleanup, the check of sizes and the retention ran on the increments' thread.
- **Fix:** They run on the other thread. The cleanup and the retention take a lock for their one write of the manifest, which the increments
  hold from a file's creation until it is listed. The retention reads its pages before that.
- **Cost:** The increments and the cleanup share a lock for the manifest's write. Not timed.
- **Test:** `BackupStepOrderTest.incrementsContinueWhileTheStorageIsSlow`.
