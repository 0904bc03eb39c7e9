# Bug 823: one lost reply made `restore` discard its work

- **Found by:** a model's independent test of release 0.4, with server processes.
- **Symptom:** Exit code 6, "A concurrent restore has created restore-0".
- **Cause:** The repeated request failed its own `If-None-Match`, and an empty marker does not say who wrote it.
- **Fix:** The marker holds a random ID, and is read after a refusal.
- **Cost:** One more read of the marker after a refusal.
- **Test:** `S3FaultTest.firstRequestOfEachKindMayFail`.
