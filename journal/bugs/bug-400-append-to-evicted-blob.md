# Bug 400: an append to a blob whose file was evicted lost its earlier bytes

**Found by** an independent model-written test of the ZODB storage.

**Symptom.** `blob.open("a")` raised `FileNotFoundError`. After `abort()`, the retry succeeded and committed only the appended bytes.

**Cause.** An active `Blob` keeps its path for as long as the connection caches it, and copies that file for `a` and `r+` without calling the storage.
It creates the copy first, and marks itself as changed last, so the abort left it with an empty working copy.

**Fix.** Each transaction boundary deactivates the blobs that the connection has loaded. That requests the file again, and drops such a copy.

**Rejected.** Invalidating them, which closes open files. Deactivating only after some minutes, which misses an idle implicit transaction.

**Cost.** Three more requests to the agent for each blob that a transaction uses: a transaction that opens one blob takes 257 to 292 µs of the worker's CPU time instead of 158 to 179 (three alternating runs). One without a blob is unchanged.

**Test.** `test_blobs.py`: `test_append_keeps_the_bytes_of_an_evicted_file`.
