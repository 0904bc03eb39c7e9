# Bug 1330: an undo deleted an object to which a later commit referred

- **Found by:** a model's independent test of the fix for [bug 941](bug-941-undo-in-parts.md), which caused it. No release had it.
- **Symptom:** One transaction undid an article's edit and stored an audit record that referred to the article. The undo of the article's creation was then saved, and the reference dangled.
- **Cause:** A commit's record omits a target that the commit stores, and a reference that it only moves. The write had been a conflict, but is none once it is reversed.
- **First fix:** It also read what the reversed writers of a deleted object wrote, and what the undos of all those commits wrote. That missed a reference that a third commit moved.
- **Fix:** After any exemption, the check reads what every later commit wrote, for every object that the undo deletes. A change that a reversed commit left in an object with unstated references refuses the undo too.
- **Cost:** An undo that uses an exemption and deletes objects reads all that was written since. Not timed.
- **Tests:** `UndoTest.refusesAReferenceThatTheRecordOfALaterUndoOmits`, `refusesAReferenceThatALaterUndoAddedWhileItWroteTheTarget`, `refusesAReferenceThatMovedOutOfAReversedCommit` and `refusesIfALaterUndoChangedAnObjectWithUnstatedReferences`.
