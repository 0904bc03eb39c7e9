# Bug 710: a feed missed a byte-level undo of a type change

- **Found by:** the known issues of release 0.4 (the rest of bug 630), reproduced by a model's independent test.
- **Symptom:** `Transaction.undoCommits` reverted a `Published` to a `Draft`, and the feed of `Published` reported nothing.
- **Cause:** Only the typed undo adds the former types to the restored header.
- **Fix:** The byte-level undo refuses to restore a typed object whose type or former types differ, and names `ObjectDatabase.undoCommits`. Comparing only
  the type would miss an object that has returned to its first type.
- **Cost:** Such an undo needs the typed call or the command.
- **Test:** `UndoTest.byteLevelUndoRefusesToHideAFormerTypeFromFeeds`.
