# Bug 1161: `backup --follow` exited if S3 failed at its start

- **Found by:** a model's reading of the backup code.
- **Symptom:** The command exited with 3 after `--s3-timeout`, although the manual says that `--follow` waits.
- **Cause:** Only the loop of updates repeated transient failures. Taking over the manifest and the first check came before it.
- **Fix:** `--follow` repeats both steps, and prints each failure.
- **Cost:** With an endpoint at which nothing listens, `--follow` keeps printing the failure instead of exiting.
- **Test:** `S3FaultTest.followWaitsForAnObjectStoreThatIsUnavailableAtItsStart`.
