# Bug 943: a bulk load held a whole inner stream of `flatMap`

- **Found by:** a model's independent test.
- **Symptom:** `insertAll` of two lazy sources of 330 MB, joined by `flatMap`, exhausted a heap of 256 MiB before its first commit.
- **Cause:** `Stream.iterator()` buffers all that `flatMap`, `mapMulti` or a gatherer makes of one element.
- **Fix:** `BulkLoad` consumes the stream with `forEachOrdered`, and waits in `BatchPipeline` while all workers are busy. `buildFromSorted`, the only other call that takes a stream,
  uses `forEachOrdered` too.
- **Cost:** The load's code runs inside the stream's frames, which caused [bug 1300](bug-1300-stream-suppresses-failed-batch.md). [The
  design](../work-bounded-by-bytes.md#bulk-loads) has the times.
- **Tests:** `BulkShapesTest`, whose `insertAbsent` of a `flatMap` read the whole stream ahead on 0a9530cc. `BulkLoadTest` ends an endless stream by a failed batch and by an interrupt.
