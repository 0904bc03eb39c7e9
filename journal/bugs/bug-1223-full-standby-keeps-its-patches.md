# Bug 1223: a standby that deltas had filled stayed paused after `history trim`

- **Found by:** a model's independent test with server processes, on bc565ad8, with `storage.min_free_space` of 64 MiB.
- **Symptom:** Small updates of 145 MiB of objects filled a disk of 600 MiB. After the trim, the standby kept a store of 380 MiB, with 34 to 43 MiB free.
- **Cause:** A segment of patches is deleted only after all of its chains are merged. The merger waited for 56 MiB, and the compactor for 64 MiB of garbage.
- **Fix:** While an overdue merge is blocked and no history is left, the compactor takes the segment of the next chain's base, even without garbage. That merges its chains and frees as
  much as it writes, so all chains end within the space of one segment. If that segment does not fit, it takes any other with garbage that does.
- A compaction now stops when 2 MiB are left. Merged objects can be larger than their bases, and a write that waits for space blocks the checkpoints.

| Option | Verdict |
|---|---|
| Smaller batches of merges | The oldest segment of patches starts the chains of most objects, whose merged records would not fit. They leave too little garbage in any one segment |
| A higher apply limit | It would exceed the commit limit, and the merger would still stop before the compactor starts |
| Compact the bases, with 8 MiB for the checkpoint | Passed 2 of 3 runs. In the third, the standby filled again while catching up. It had 40.5 MiB free, and segments without garbage whose live bytes were rounded up |
| The same with the segment's real size and 4 MiB | Chosen. Passed 5 of 6 runs; the sixth stayed paused with 26.5 MiB free |
| A follower's log creates no file that leaves less than a compaction needs | Not built. It would withhold acknowledgments above the commit limit, possibly on a majority |

- **Remains:** With a `storage.min_free_space` far below the default, a new log file can leave less than the 36 MiB that a segment without garbage needs.
  By the sizes, that was the sixth run. Objects that have grown
  need more. Patches that are not overdue wait for their deadline of ten minutes.
- **Cost:** On a nearly full disk, the compactor also rewrites segments without garbage. Not timed.
- **Tests:** `FullStoreTest.reclaimsPatchesWithTheSpaceOfOneCompaction` frees nothing without the fix. `compactionStopsIfMergedChainsOutgrowTheFreeSpace` covers the stop.
  `reclaimsPatchesWithLessThanOneSegmentOfSpace` is expected to fail.
