# Bug 1342: an undo deleted the target of a reference that it kept

- **Found by:** a model's test that compares random histories of undos with a replay.
- **Symptom:** Two commits deleted an article and its author, and one undo restored both. The undo of the article's deletion and of that restoration was saved, and the article's reference dangled.
- **Cause:** The client and the vote checked only targets that gain a reference, and the article had the reference before and after. The client's check also missed a map that the undo deletes, so the server refused that with `RefusedException`.
- **Fix:** The undo is refused if a restored object or map entry refers to an object or map that it deletes.
- **Cost:** An undo that deletes objects checks the references of all that it restores. Not timed.
- **Tests:** `UndoTest.refusesToDeleteTheTargetOfAReferenceThatItKeeps`, `refusesToDeleteTheTargetOfAnEntryThatItKeeps` and `refusesToRestoreAReferenceToAMapThatItDeletes`.
- **A related difference:** The redo of a `clear` removes the keys that its undo restored, and keeps a key that was written in between. A replay in the original order removes that key too. An undo reverts only what its commits wrote, so this is intended.
