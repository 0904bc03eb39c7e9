# Bug 945: a replaced credentials file with an earlier time was never read

- **Found by:** a model's independent test of release 0.4, with server processes.
- **Symptom:** The backup kept the old key until it expired.
- **Cause:** The library reloads only a file that is newer than its last load.
- **Fix:** `CredentialsFile` reads the file for each request, and parses it if the content differs.
- **Cost:** One read of a small file for each request to S3. Not timed.
- **Test:** `S3FaultTest.credentialsAreReplacedByAnOlderFileAfterAnInvalidOne`.
