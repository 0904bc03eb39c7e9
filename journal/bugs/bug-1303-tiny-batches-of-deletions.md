# Bug 1303: a feed returned scattered deletions two at a time

- **Found by:** a model's test of the fix for 782. No release had it.
- **Symptom:** 5,000 members of 10 kB, deleted in another order than that of their creation, arrived in about 2,000 batches.
- **Cause:** `FeedRemovals` spent its whole budget on the first deletion's commit, whose objects were spread over 1,024 pending OIDs. It then ended each batch by
  the bytes that it held, and not by those that it returned.
- **Fix:** A batch ends by its own bytes. A load takes the commit's adjacent removals, or those that are within one batch by the mean size of the held values.
  That mean is only a hint: at most about 2 MiB are held, and nothing is loaded twice. A wrong hint costs round trips, at worst one load for each deletion.
- **Not built:** Returning whatever is held would take fewer round trips, but a new object could then overtake the deletion of the previous holder of its key.
  Describing every commit's objects first would open each past snapshot twice, and a stored size says little about an expanded one.
- **Test:** `FeedWorkTest.deletionsInAnotherOrderArriveInFullBatches`.
  It took 42 and 57 batches without the fix, and takes 5.

The reproduction now takes 90 to 92 batches, in 1.3, 0.8 and 0.7 s on a busy host. Alternating with it, the client of bc565ad8, which has no bound, took 26 batches in 0.8, 0.8 and 0.6 s.
