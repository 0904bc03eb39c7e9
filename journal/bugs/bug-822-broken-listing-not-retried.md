# Bug 822: a connection that broke in a listing's body was not retried

- **Found by:** a model's independent test of release 0.4, with server processes.
- **Symptom:** `backup`, also with `--follow`, exited with 3 at once.
- **Cause:** The library's retries leave out failures in a reply's body. Downloads had a second loop, with other rules.
- **Fix:** The library repeats nothing. `S3Bucket.runCall` is the one loop, for each page of a listing and each read of a download, for
  `--s3-timeout` after the first failure. A repeated end of a multipart upload checks that the object exists.
- **Remains:** A `--follow` that starts during an outage of the store exits with 3 after that timeout.
- **Cost:** A lasting failure in a reply's body is reported after `--s3-timeout` instead of at once.
- **Test:** `S3FaultTest.firstRequestOfEachKindMayFail`.
