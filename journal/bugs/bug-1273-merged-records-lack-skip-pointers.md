# Bug 1273: an old snapshot walked every merged version of a popular object

- **Found by:** a model's reading of `ChainMerger`.
- **Cause:** Only records that apply wrote whole got the pointers that skip 32 and 1,024 versions. A chain that is read twice is merged, so a popular object has almost only merged records.
- **Fix:** The merger uses the same table of pointers.
- **Cost:** The merger updates the table of pointers for each merged record. Not timed.
- **Test:** `LoggedDeltasTest.anOldVersionOfAnObjectWhoseDeltasWereAllMergedTakesFewReads`: at most 400 reads for the second of 3,000 versions.
