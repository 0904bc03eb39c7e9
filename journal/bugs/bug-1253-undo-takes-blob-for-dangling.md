# Bug 1253: ZODB's undo took a restored blob for a dangling reference

- **Found by:** a model's reading; a test with real processes confirmed it.
- **Symptom:** A transaction replaced a blob, and moved an old dangling reference to another object, which has no reference list.
  Its undo raised `UndoError`.
- **Cause:** After the server's refusal of the moved reference, the storage loads each target itself. The agent reports the object with a blob's bytes
  as one that has never existed.
- **Fix:** A record's own blob is dangling only if it is deleted.
- **Cost:** None on the path of a load or an ordinary commit.
- **Test:** `test_undo_restores_a_blob_and_moves_a_dangling_reference_back`.
