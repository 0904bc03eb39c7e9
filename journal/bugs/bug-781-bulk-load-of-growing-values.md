# Bug 781: a bulk load exhausted the heap when its values grew

- **Found by:** a model's independent test.
- **Symptom:** 30,000 values of 100 B and then 12,000 of 100 kB ended `insertAbsent` with an `OutOfMemoryError` in 512 MiB, and again in the call that should resume it.
- **Cause:** Each thread took up to 4,096 values, by the sizes of earlier batches, before it encoded any.
- **Fix:** The calling thread encodes each value as it reads it, and ends a batch at 4 MiB ([design](../work-bounded-by-bytes.md#bulk-loads)).
- **Cost:** The calling thread is the serial part of a load; [the design](../work-bounded-by-bytes.md#bulk-loads) has the times.
- **Test:** `BulkShapesTest`. On 0a9530cc `insertAll` had read 42 MiB that it had not saved, with a bound of 16 MiB.
