# Bug 941: a job that exceeded one commit could never be undone

- **Found by:** a model's independent test, on the released programs.
- **Symptom:** The undo of a job on 2,800 members of 100 KB exceeded a commit. In parts, the second one was refused, and named the job's progress objects.
- **Cause:** Every part writes the progress, and `UndoPlan` counted the newer part and its undo as later writes. The same held for any batch whose commits share an object or a key, or refer to an object that the batch created.
- **Fix:** A later commit and its undo are no conflict where they leave no change. [Undo](../undo.md#undo-in-parts) has the rule, the options and the limits.
- **Cost:** An undo also examines the later undos of conflicting commits. It caused [bug 1330](bug-1330-undo-deletes-linked-object.md). Not
  timed.
- **Tests:** `BulkUpdateTest.jobIsUndoneInPartsAndResumesAfterAnyPart` and `UndoTest.undoesInPartsABatchWhoseCommitsShareObjectsKeysAndReferences`. The three tests after the latter check what must stay refused.
