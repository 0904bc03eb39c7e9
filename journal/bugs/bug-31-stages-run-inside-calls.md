# Bug 31: `CompletableFuture` stages ran inside waiting calls

- **Found by** an independent model-written test of the client.
- **Symptom.** Independent `run` calls on the common pool were refused as nested, and commits threw `StackOverflowError`.
- **Cause.** On a worker of that pool, `CompletableFuture.get` and `join` run other queued stages on the waiting thread.
- **Fix.** Every wait, the cache's close included, uses `CompletionWaiter`, which blocks on a latch. It still asks the pool for a spare worker, and waits without one if the pool has none.
- **Rejected.** Overriding `defaultExecutor` stops the nesting, but `join` can then throw `RejectedExecutionException` during a commit once the pool's spare workers are used up.
- **Cost.** Three small allocations for a call that parks.
- **Test.** `AsyncStagesTest`.
