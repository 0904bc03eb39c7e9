# Bug 118: concurrent deletes of large objects exhausted the primary's heap

- **Found by** an independent model-written test of clients.
- **Symptom.** In a typed database, 32 threads that deleted objects of 24 MiB ended a primary with `-Xmx256m`.
- **Cause.** The fix of [bug 55](bug-55-index-bypassed.md) reads and expands each replaced object, on up to 32 threads and outside every budget. The check of dangling references did the same.
- **Fix.** Both read through `ReplacedVersions`. A validation that meets a version above a 1,024th of the heap is repeated in a queue that runs one at a time, and for which no thread waits.
- **Cost.** Such validations wait for each other, and repeat their first reads. One large version at a time remains outside the budgets.
- **Test.** `LargeDeletesTest`.
