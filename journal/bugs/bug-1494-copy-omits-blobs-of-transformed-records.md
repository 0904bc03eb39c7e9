# Bug 1494: a copy of transformed records without their wrapper omitted the blobs

- **Found by:** a model's independent test, with real processes.
- **Symptom:** `copyTransactionsFrom` of a FileStorage that `HexStorage` had written returned normally. Opening a blob through the wrapper then raised `POSKeyError`.
- **Cause:** The copy asked the source for a file only if `is_blob_record` recognized the record.
- **Fix:** It also asks for each record that does not start like a pickle, and copies the file if there is one.
- **Rejected:** Refusing such records, as `tidemark-zodb import` does. That would also refuse the copies without blobs, which lose nothing.
- **Wrong guess:** That a storage without blobs raises `Unsupported`. FileStorage raises `TypeError`, and MappingStorage has no `loadBlob`.
- **Cost:** One `loadBlob` for each such record, which is a round trip for a ZEO source. Not timed.
- **Remains:** A file that the source lacks goes unnoticed, since nothing else marks the record as a blob's. ZODB's own loop still omits these blobs, for every destination.
- **Tests:** `test_copy_without_the_wrapper_includes_blobs`, and `test_copy_without_the_wrapper_accepts_a_source_without_blobs` for the copies that worked before.
  The original case now passes.
