# Bug 420: `undo --label` undid only the retained end of a batch

**Found by** an independent model-written test of undo and garbage collection, on a server with 20 s of history.

**Symptom.** It reported 3 commits of a batch of 7, and exited with 0. A restore or a recovery in the middle of a batch has the same effect.

**Cause.** The selection ends with the change log, and nothing showed that the batch began earlier.

**Fix.** A batch near the start of the log needs `--since`. [Undo](../undo.md#a-batch-at-the-start-of-the-change-log) has the options.

**Test.** `SpaceCommandsTest.undoNeedsAStartTimeForABatchThatMayPrecedeTheChangeLog`.
