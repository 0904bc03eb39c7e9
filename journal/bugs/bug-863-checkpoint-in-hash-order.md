# Bug 863: a lower `cacheMaxEntryCount` made `connect()` spin for minutes

- **Found by:** a model's independent test of release 0.4.
- **Symptom:** With 2 million entries and a new limit of 1 million, `connect()` had not returned after 60 s.
- **Cause:** A checkpoint is in hash order. The first million entries had their home slots in half of the smaller table, so linear probing
  took quadratic time. A header whose estimate is too low had the same effect.
- **Fix:** An entry is skipped if the slots up to its home slot have their share of the capacity, plus 64 entries. Reused entries get 128, so
  they are preferred. The rule needs no correct estimate.
- **Cost:** A cache that restarted at its entry limit lost some entries, which became [bug 1321](bug-1321-full-index-restart.md).
- **Test:** `RangeIndexTest.checkpointIsReadWithoutALongCluster`. The original case connects in 0.3 s, with 1,000,000 entries.
