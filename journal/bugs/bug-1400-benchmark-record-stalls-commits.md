# Bug 1400: the benchmark's own record stalled commits after ten minutes

- **Found by:** a model that sampled the kernel's counters during [a long run](../long-runs-0.5.md#the-stalls) of `vandel` at 4x.
- **Symptom:** 597 s into the load, log writes took over 100 ms. The p99 of those 5 s was 151 ms for edits and 1.5 s for re-indexes.
- **Cause:** The benchmark never synced its histories, which share the servers' disk. With `vm.dirty_expire_centisecs` at 60,000, the kernel wrote all 3.4 GB of them in two seconds.
- **Fix:** After each MiB, `HistoryRecorder` syncs the file with the most unsynced bytes, on its background thread. Dirty pages then stayed below 240 MB, for 450 s at 5x.
- **Cost:** At 4x, six syncs and 6 MB a second on that disk, from the start. No code of a server or client changes.
- **Test:** `HistoryRecorderTest`.
