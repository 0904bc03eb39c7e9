# Bug 1021: a commit saved the old bytes of a blob whose uncommitted file was deleted

- **Found by:** a model's independent test.
- **Symptom:** A cleaner emptied `TMPDIR` between a savepoint and the commit. The commit succeeded with the new caption and the old blob.
- **Cause:** ZODB's `TmpStore.loadBlob` falls back to the storage if a savepoint's file is missing, and the storage returned the committed
  file.
- **Fix:** `loadBlob` raises `FileNotFoundError` if the calling `TmpStore` has stored that OID. That covers reads and appends as well as the
  commit.
- **Same mistake:** `open("a")` created a deleted working copy again, empty. The abort then raised in `Blob._p_invalidate`, before it had
  invalidated the other changed objects. See [bug 700](bug-700-partial-working-copy.md).
- **Rejected:** A directory of the storage for uncommitted files: [bug 580](bug-580-uncommitted-blobs-in-the-cache.md) found none that is
  safe, and ZODB puts those of new blobs in `TMPDIR` anyway. Refusing the cache's path only in `storeBlob` misses an append after the
  deletion.
- **Cost:** The transaction fails, where a FileStorage with its own directory saves it. One search of the stack for each `loadBlob`; see
  [bug 803](bug-803-damaged-blob-file.md) for the time.
- **Test:** `test_blobs.py`: `test_deleted_uncommitted_file_fails_its_use`, in 16 combinations of which 12 failed in 0.4.
