# Bug 782: a feed of deletions exhausted the subscriber's heap

- **Found by:** a model's independent test.
- **Symptom:** After a `deleteAll` of 2,500 articles of 400 kB, a subscriber with 256 MiB got an `OutOfMemoryError`. One batch had 181 MiB.
- **Cause:** A batch's length followed the sizes of current versions. A deletion has none, so a batch took 1,024 deletions and all their previous values.
- **Fix:** `FeedRemovals` loads previous values up to 1 MiB, and the batch ends before the first deletion without one. The reproduction's largest batch has 1 MiB.
- **Cost:** Deletions of large objects arrive in more batches. The first version made them too small ([bug
  1303](bug-1303-tiny-batches-of-deletions.md), which has the times).
- **Tests:** `BulkShapesTest`, whose feed of deletions returned up to 28 MiB at once on 0a9530cc, and `FeedWorkTest.feedThatIsReopenedAfterEachBatchReturnsEveryChangeInOrder`.
