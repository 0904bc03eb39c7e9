# Bug 829: `--follow` exited after a 409 that it had caused itself

- **Found by:** a model's independent test of release 0.4, with server processes.
- **Symptom:** Exit code 6, without a second writer.
- **Cause:** A 409, which asks for a retry, counted as a failed condition.
- **Fix:** It is repeated. After a failed condition, the writer continues for as long as the stored manifest is one of its own.
- **Cost:** One more read of the manifest after a failed condition.
- **Test:** `S3FaultTest.firstRequestOfEachKindMayFail`.
