# Bug 580: deleting the agent's cache directory truncated a blob

**Found by** an independent model-written test of the ZODB storage.

**Symptom.** A transaction appended to a blob, the cache directory was deleted, any worker read a blob, and the transaction appended again. Its commit was saved with
`tail` instead of `old;new;tail`, in 2 of 2 runs, and whole without the deletion. Until such a read, every commit of a blob raised `FileNotFoundError`.

**Cause.** Uncommitted blobs were in `tmp` of the blob directory, whose default had moved into the cache directory, and deleting that is documented as safe.
The next download created `tmp` again, and ZODB opens its uncommitted file with mode `a`, which creates a missing one.

**Fix.** A cache holds only what can be fetched again. Uncommitted blobs are in the worker's own temporary directory, where ZODB already keeps those of new objects.
The worker sends them through the socket, so the agent never needed to see them. The greeting no longer names a directory, and the group can write to none of the agent's.

| Option | Against |
|---|---|
| Never create `tmp` again | Blobs fail until a restart, which creates it and so has the same bug |
| A sibling of the cache directory | The agent may be unable to write the parent |
| Beside the socket | Fills `/run` |
| **The worker's `TMPDIR`** | It may be in memory. The host, and no longer the agent, deletes the files of killed workers |

**Test.** `test_deleted_cache_directory_loses_no_uncommitted_bytes`.
