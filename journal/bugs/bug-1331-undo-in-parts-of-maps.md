# Bug 1331: an undo in parts is refused for some writes of maps (open)

- **Found by:** a model's independent test of the fix for bug 941.
- **Symptom:** Three histories are refused although their later commits are undone: a counter that the batch starts and adds to in two parts, another writer's addition before an undone overwrite, and a `clear` whose undo writes nothing. Nothing is lost.
- **Cause:** The undo of an addition leaves 0 instead of no entry; the comparison is with the entry at the last selected commit; and no scan selects an undo that does not write the map.
- **Fix:** The third history passes, since an unchanged map now starts the scan for undos (`UndoTest.undoesAPutAfterTheUndoOfARebuildWithEqualEntries`). The two with additions are open, and are expected failures in `UndoTest`. The first needs to know that later additions cancel each other, and the second the entry before the first conflicting write.
- **Case:** `known-bugs/cases/UndoInPartsIsRefusedForMaps.java`.
- **Cost:** An undo that meets an unchanged map also scans the change log for undos. Not timed.
