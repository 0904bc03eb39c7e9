# Bug 985: the endurance check never passed, and was loosened (open)

- **Found by:** a model's review of [the first two runs](../endurance.md).
- **Symptom:** After the first run failed, the check compared minima instead of means, with 40 clients instead of 400. It failed again, and the growth of the server's and the job's heap was not traced.
- **The check** has its first form again, from 16ac32b6: means, 400 clients and the same figures. The default load rose from 0.3x to 1x, and the class histograms are kept.
- **Cause of the clients' growth:** The clients' caches of decoded objects removed nothing before they were full, not even superseded versions and articles that nobody read any more. That was no leak, since each cache kept its bound of 4 MiB.
  But with a constant working set the 400 caches had 507 MiB after 19 minutes and 767 after 36, of 1,600. The rest of the heap had 296 and 278 MiB. The journal explains [the other figures](../endurance.md#at-1x-with-the-first-form-of-the-check).
- **Fix:** An entry expires after 60 ticks without a read. An insertion ticks if the last tick is 10 s old, so a cache that does not grow loses nothing. The clients' heap is then level from minute 12 on, at about 660 MiB.
- **Failed first:** Caffeine's expiry with the system clock, which each hit then reads.
- **Tests:** `DecodedCacheExpiryTest`, and `GrowthCheckTest` for the rule.

**Cost,** in CPU time, from alternate runs on a busy host. Without expiry, Caffeine records no reads while a cache is under half full.

| | Before | With the system clock | With ticks |
|---|---|---|---|
| A hit in a nearly empty cache, one thread, ns | 22, 20, 14 | 127, 138, 111 | 62, 57, 64 |
| A hit in a cache that is two thirds full, ns | 81, 76, 88 | | 89, 88, 101 |
| The clients' share of a transaction, µs | 436, 426, 380 | | 408, 418, 370 |

The last row is `bench publishing --server-count 1 --articles 10000 --clients 40 --scale 0.5 --duration 15`, in which nothing expires. An object that is read less often than every 10 minutes is now decoded each time.

## Open: descriptors of index files

In the fourth run, server 0's other descriptors rose in steps from 131 to 171, with 40 to 80 more for minutes at a time. Their means by quarter were 144, 153, 168 and 206, which fails the check. At minute 54 it had 40 index files open, and another server 113. None was a deleted file, and the servers' sockets stayed at about 430.

- **Cause:** `IndexFiles.readChunk` keeps a file open until it is deleted. The renewal of a page's image reads the page's whole chain, so it opens most files, and they close only when all older images are renewed.
  A larger index has more files, up to about `IndexMergePlan.TARGET_FILE_COUNT`, 128. So this is bounded, but an hour does not reach the bound.
- **Not tried:** closing the files after each checkpoint. Other threads read them, and a server [rewrites the lost index files that it has open](../../docs/storage.md#damage). The cause was found after the release's code freeze.
- **Test:** `IndexCheckpointTest.renewalsLeaveFewFilesOpen`, expected to fail.
