# Bug 1250: a ZODB object that was reloaded during its commit had its old state

- **Found by:** a model's reading, as the remainder of [bug 6](bug-06-zodb-reload-during-commit.md).
- **Symptom:** Another resource read an object in its vote, after a savepoint had made it a ghost. It got the state from before the transaction,
  and `POSKeyError` for a new object. A FileStorage does the same.
- **Cause:** ZODB discards its savepoints once it has stored them, and loads from the storage, which read the snapshot.
- **Fix:** A connection's load returns what its running commit stores, merged if the vote has merged it, and the uploaded file for a blob.
- **Cost:** Each load of a connection first checks for a running commit. Not timed.
- **Test:** `test_object_that_is_reloaded_during_its_commit_has_the_written_state`.
