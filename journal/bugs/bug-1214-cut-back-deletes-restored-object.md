# Bug 1214: a cut back deleted a live object in the FileStorage

- **Found by:** a model's independent test, with real processes.
- **Symptom:** The imported file had a deleted object, which the site restored before the import ran. After the move and a cut back, the FileStorage's
  root referred to it, and loading it raised `POSKeyError`.
- **Cause:** An import stores its deletions after the state that records the end of the copy. The iterator took them for the database's own, and
  yielded them with the import's serial. The copied transaction that restored the object had an earlier serial, and so was not repeated.
- **Fix:** While the state says that the database has only copied transactions, every deletion counts as copied.
- **Rejected:** Counting every deletion up to the end of the import marker. That would also hide the deletions of `tidemark import` from an
  incremental copy.
- **Cost:** None on the path of a load or commit.
- **Test:** `test_cut_back_keeps_an_object_that_was_restored_after_the_imported_file`.
