# Bug 826: no base could be copied once a listing took five minutes

- **Found by:** a model's independent test of release 0.4, with server processes.
- **Symptom:** Every attempt failed with "Export has expired", as after 30 days of `--follow` to S3.
- **Cause:** The copy listed the whole backup, and read an interrupted copy's files on one thread, while the server's export was idle.
- **Fix:** The copy lists nothing, reads the kept files in parallel, and renews the export every 30 s. The renewal is a poll of the index's
  inspection, which servers of 0.4 answer too.
- **Cost:** One request every 30 s during a copy.
- **Test:** `BackupStepOrderTest.incrementsContinueWhileTheStorageIsSlow` requires that no listing meets an export. The timer has no test in
  the build, because the server's timeout is a constant of five minutes.
