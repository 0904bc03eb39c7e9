# Bug 1363: a bulk load hung if a worker thread could not start

- **Found by:** a model's independent test under `RLIMIT_NPROC`. No release had the hang.
- **Cause:** `BatchPipeline.startBatch` took a permit that only the started batch would release, and `close` waited for all permits.
- **Fix:** It releases the permit, and the load throws. `ParallelLoop` had a related mistake: the caller threw while the workers that had
  started went on committing. It now finishes the loop with the threads that it has.
- **Cost:** None while threads start.
- **Tests:** `BatchPipelineTest` and `ParallelLoopTest.finishesWithoutWorkersThatFailToStart`. Both fail without the fix.
