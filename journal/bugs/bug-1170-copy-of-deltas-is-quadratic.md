# Bug 1170: a store copy of logged deltas took quadratic time

**Found by** a model's independent test, on cd595ac9, before any release had [deltas in the log](../log-deltas.md). After 80,000 small updates of two objects, a member with an empty disk was not ready after 90 s,
because each chunk exceeded its timeout of 20 s. With whole versions it took 4.7 s.

**Cause.** `StoreSnapshot` sends an object's versions oldest first, but records point backward. It followed skip pointers from the current record, sent the versions since the last one, and started again.
A logged delta's skip address is its previous record, so each walk from the current record yielded one version.

**Fix.** A skip address that equals the previous address is no jump. A walk also remembers the records at which it jumped, and the next one starts at the last of those. So a chunk walks from the current
record once, also for an object without a slot in `SkipPointers`, and for chains of patches.

**Test.** `LoggedDeltasTest.aCopyOfALongHistoryTakesFewReadsForEachVersion` counts the reads.

**Cost.** A walk keeps the records at which it jumped. Not timed.
