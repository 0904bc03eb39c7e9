# Bug 746: a full disk hung `/metrics` and `status`

- **Found by:** a model's independent test of release 0.4.
- **Symptom:** Another program filled a voter's disk. `/metrics` never answered, `status` called the server unreachable, and after 300 scrapes
  `/health/live` failed too.
- **Cause:** `getHistoryBytes` took the store's write lock, which the apply thread holds while it waits for space. The primary's tick called it as well.
- **Fix:** `HistoryMeter` publishes its total. `getHistoryBytes` expires samples only if the lock is free, and the node mirror's size is read without
  the mirror's lock. The same locks kept a full store from raising its horizon and deleting segments; see [bug 893](bug-893-compactor-lacks-space.md).
- **Rejected:** A monitor of the meter's own. A reader could then see a commit's bytes before its TID, and count them as expired.
- **Cost:** One volatile write for each commit. While the lock is held, the size can include history that has just expired.
- **Test:** `FullStoreTest.reportsSizesAndDeletesSegmentsWhileACommitIsBlocked`, which times out on 0.4.
