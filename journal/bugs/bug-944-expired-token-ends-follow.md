# Bug 944: one expired token ended `--follow` or `restore`

- **Found by:** a model's independent test of release 0.4, with server processes.
- **Symptom:** Exit code 1, seconds before the credentials file was renewed.
- **Cause:** Every status below 500 except 429 was permanent.
- **Fix:** The error code decides. A refused signature is repeated too once a request has succeeded, since a partly written file can be
  valid.
- **Cost:** Credentials that stay expired are reported after `--s3-timeout` instead of at once, and `--follow` waits.
- **Test:** `S3FaultTest.firstRequestOfEachKindMayFail`.
