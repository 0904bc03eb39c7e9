# Bug 787: a commit without writes skipped the typed version check

- **Found by:** a model's independent test, on the released programs.
- **Symptom:** `checkCurrent(ref, version)` passed, another client changed the object, and the commit still ran its `afterCommit` hook.
- **Cause:** The call ended with the byte-level check without a TID, which holds at the snapshot.
- **Fix:** It passes the version down. `setIfCurrent` uses the same call.
- **Cost:** Such a commit takes a round trip, and needs the role `write`.
- **Test:** `OptimisticLockingTest.commitWithoutWritesChecksTheVersion`.
