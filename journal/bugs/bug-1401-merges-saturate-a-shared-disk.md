# Bug 1401: edits are slow in some periods once compaction and merges run (open)

- **Found by:** a model, in [a long run](../long-runs-0.5.md#the-stalls) of `vandel` at 4x, with three servers and 400 caches on one disk.
- **Symptom:** From the fifth minute on, about every 35 s, a period of 5 s has an edit p99 of 21 to 77 ms instead of 9 or 10. Renders are unaffected. Such periods made [a final run](../final-figures-0.5.md) miss 4x.
- **Cause, inferred:** The disk's writes rise from 220 to 320 MB/s as compaction and merges begin. The interval is that of the virtual disk's [write budget](../disk-stalls.md#a-third-cause-the-virtual-disks-write-budget).
- **Not fixed:** Deferring compaction has failed before, because the budget is a sum over the cycle. Writing less needs another format, or more disk space for garbage.
- **Test:** None. It takes that disk, and longer than the seven minutes that a case may run.
