# Bug 1300: a bulk load lost a batch if its stream caught exceptions

- **Found by:** a model's test of the fix for 943. No release had it.
- **Symptom:** With a `mapMulti` that calls its sink inside `try`, and one key in use, `insertAll` returned normally with 19,984 of 20,000 values. A `mapMulti` that
  calls its sink inside a `run` was refused with "run was called inside another run".
- **Cause:** With `forEachOrdered`, the load's code runs inside the stream's frames. Its exceptions passed the application's `catch`, and its commits saw the source's transaction.
- **Fix:** `StreamReader` keeps the first failure of its action, and throws it once the stream has ended. It ends the stream with an `Error`: an exception would be
  logged as a skipped line for each remaining value, and a source's `run` would retry an `UnavailableException`. `buildFromSorted` uses it too.
  A load starts with an empty `run`, which refuses a call inside a transaction, and commits its batches with `runIndependently`. So an empty stream is now refused there too.
- **Not built:** Ending the stream with `allMatch` pulls from a `Stream.concat` of `flatMap`s, which buffers again. Committing only on workers would delay an interrupt until a batch has ended.
- **Cost:** One empty `run` for each bulk load, and one check for each element. Not timed.
- **Tests:** `BulkLoadTest.streamCannotSuppressTheFailureOfABatch`, `failureOfABatchEndsAStreamThatSkipsItsOwnExceptions` and `sourceOfTheStreamMayRunInATransaction`,
  and one more invalid change in `PersistentSortedMapTest`.
