# Bug 1023: a split transaction hid all earlier history of a copy

- **Found by:** a model's independent test.
- **Symptom:** `undoLog` had 1 entry, `iterator` 2 revisions and `history` 4, instead of 7 each.
- **Cause:** The servers refused every snapshot before the deletion of the import marker, and the storage took that TID for the start of
  history.
- **Fix:** A load at such a snapshot first reads the marker, and is refused only if that exists. The storage steps over the parts when it
  walks an object's versions, and joins them in the list of commits.
- **Remains:** A split transaction cannot be undone. Queries of maps are still refused before an import's end. A server of 0.4 refuses the
  earlier loads, so the iterator raises there.
- **Cost:** One more task on a load thread for each request at a snapshot before an import's end. Other loads read the marker's TID once
  more, from memory; that was not timed.
- **Test:** `test_split_transactions_keep_the_history`.
