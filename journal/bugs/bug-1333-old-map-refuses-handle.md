# Bug 1333: an old map refuses one kind of handle in two cases (open)

- **Found by:** a model's independent test of the fix for bug 73.
- **Symptom:** After the undo of its deletion it does so permanently, and among concurrent first writes once.
- **Cause:** The undo creates a root with a node size. A concurrent vote is decoded before the handover has chosen the kind.
- **Fix:** Not attempted: both causes are in the results of a vote. `UndoTest` has an expected failure for the first.
- **Case:** `known-bugs/cases/OldMapRefusesAHandleAgain.java`.
