# Bug 946: a partly written credentials file crashed `--follow`

- **Found by:** a model's independent test of release 0.4, with server processes.
- **Symptom:** A stack trace, while the old token was still valid.
- **Cause:** The library's reload throws, and only the first load was guarded.
- **Fix:** An invalid file leaves the previous credentials in use, with one warning.
- **Cost:** Until the file is corrected, only the warning shows that the old credentials are in use.
- **Test:** `S3FaultTest.credentialsAreReplacedByAnOlderFileAfterAnInvalidOne`.
