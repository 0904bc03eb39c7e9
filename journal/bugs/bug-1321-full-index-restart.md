# Bug 1321: a cache with a full index lost entries at a clean restart

- **Found by:** a model's independent test of the fix of bug 863. No release has it.
- **Symptom:** 99,203 of 100,000 entries remained after `close()` and `connect()` with the same settings.
- **Cause:** Every checkpoint was sampled. A full table has no spare capacity, so it leads an even load by more than 64 entries in places.
- **Fix:** A checkpoint is read whole if the table has its largest size and the header's count fits. A smaller table has an eighth of
  spare capacity and keeps the check, because the count is an estimate. A larger bound on the lead was not chosen, since eviction
  gives the lead no known bound.
- **Remains:** A checkpoint whose count is far too low, and within a ninth below a newly lowered limit, is read without sampling, and so slowly.
- **Cost:** None beyond the remainder above.
- **Test:** `RangeIndexTest.checkpointIsReadWithoutALongCluster` expects all 40,000 entries at the same limit. It failed without the fix.
