# Bug 801: a copy beside a pack succeeded without blob files

- **Found by:** a model's independent test.
- **Symptom:** Reachable blobs of the copy had no file.
- **Cause:** `loadBlob` raised `POSKeyError` for a packed revision that an open iterator had yielded. ZODB's copy takes that for a record
  without a file.
- **Fix:** Once a storage has opened an iterator, `loadBlob` ignores the pack. The agent reads a collected blob just before the deletion of
  its first part, which the iterator's pin retains. Expired bytes raise `ReadConflictError`.
- **Failed first:** Reading just before the deletion of the blob's own object failed, because the collector had deleted chunks earlier.
  Ignoring the pack always broke ZODB's `IExternalGC.test`, which requires `POSKeyError`.
- **Same mistake:** `copyTransactionsFrom` ignored every file that its source lacked. It now raises at its end if the last copied revision
  of a blob had none.
- **Remains:** A blob that a running sweep has partly deleted raises `AgentError`.
- **Cost:** `loadBlob` of a collected blob reads at an earlier snapshot. A copy that lacks a blob's file now raises. Not timed.
- **Test:** `test_iterated_blob_is_loadable_after_a_pack`, and `test_copy_keeps_unused_oids_and_reports_missing_blob_files`.
