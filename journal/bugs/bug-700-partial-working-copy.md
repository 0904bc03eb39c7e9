# Bug 700: a repeated `open("a")` saved a blob without its old bytes

- **Found by:** a model's independent test.
- **Symptom:** The cached file was deleted, `open("a")` raised, and its repetition succeeded. 9 of 11,009 bytes were committed.
- **Cause:** `Blob.open` creates its working copy, then fills it from a path without calling the storage, and keeps it after an error. A
  full `TMPDIR` has the same effect.
- **Fix:** `working_copies.py` wraps `Blob.open`. It requests the committed file again before the copy, discards the working copy after any
  error, and refuses one that was deleted. The first `open` now succeeds.
- **Rejected without a try:** A path under `/proc/self/fd` takes a descriptor for each active blob, and is useless to the web server that
  gets `committed()`. A hard link fails across file systems and users. Neither covers a failed copy.
- **Cost:** The wrapper applies to every storage of the process. An append makes one more `loadBlob`.
- **Test:** `test_failed_open_leaves_no_partial_working_copy`. `test_append_keeps_the_bytes_of_an_evicted_file` expected the
  `FileNotFoundError`, and now expects the complete bytes.
