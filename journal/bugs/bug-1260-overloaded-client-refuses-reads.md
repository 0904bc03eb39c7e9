# Bug 1260: an overloaded client refused reads and batch jobs

- **Found by:** a model's comparison of the manual with that of 0.4, and [runs on separate machines](../separate-machines-0.5.md), where 21,537 renders failed. No release had the bug.
- **Symptom:** Read-only transactions threw "The client is overloaded". So did one that called `setPriority(BATCH)` after its first read.
- **Cause:** The limiter refused a transaction at its first read or miss. Only at its vote is it known to be neither read-only nor a batch job.
- **Fix:** The excess [waits for admission](../overload-control.md#delaying-instead-of-refusing) instead. Only a reservation of normal priority is still refused.
- **Cost:** The backlog is no longer discarded, so it takes seconds to drain, as in 0.4.
- **Tests:** `OverloadedClientTest` and `OverloadLimiterTest`. `newThreadThatHasOnlyUsedTheCacheIsRefused` had replaced `threadThatHasOnlyUsedTheCacheIsRefused` in the fix of bug 1190. A review found it as strict for a new thread,
  but both asserted this bug. Its successor asserts that the thread waits, sends no request meanwhile, and then succeeds.
