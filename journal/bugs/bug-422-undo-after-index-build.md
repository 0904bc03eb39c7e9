# Bug 422: insertions could not be undone after an index build

**Found by** an independent model-written test of undo and garbage collection.

**Symptom.** The undo was refused because of added references, and told the user to undo those commits too. A build cannot be undone.

**Cause.** Each entry that a build writes refers to its member.

**Fix.** The batches of a build have the label `tidemark index`, and the undo ignores their added references. It removes the entries of a deleted member from all
current indexes anyway. An entry's other references are also its member's, so the commit that wrote that member has added them.

**Rejected.** Recognizing a build by its write set. A small build writes its entries, its progress and the definitions in one commit, and a write set has no kinds.

**Test.** `UndoTest.undoesInsertionsAfterAnIndexBuild`.
