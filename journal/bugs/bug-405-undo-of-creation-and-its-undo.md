# Bug 405: undoing a creation together with its undo raised `AgentError`

**Found by** an independent model-written test of the ZODB storage.

**Symptom.** The server refused the vote with `OBJECT_DELETED`, in 4 of 12 random sequences. A FileStorage accepts it.

**Cause.** The two undos restored and deleted the object, which left a deletion of a deleted object.

**Fix.** The commit omits that write.

**Test.** `test_maintenance.py`: `test_creation_is_undone_together_with_its_undo`.
