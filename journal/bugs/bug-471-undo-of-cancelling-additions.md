# Bug 471: an undo of additions that cancel missed a concurrent overwrite

**Found by** 6 of 30,000 seeds of the simulation, such as 3026190.

**Symptom.** An undo was saved although a commit after its snapshot had overwritten a counter to which the undone commits had added. U1 refuses that.
The stored result was right, since the additions summed to 0.

**Cause.** The undo wrote nothing for a sum of 0, so its vote did not name the key.

**Fix.** It adds 0.

**Test.** `UndoTest.additionsThatCancelStillConflictWithAConcurrentOverwrite`.

In the same runs, seed 4002221 with `--gc` asked for a collection before the primary had applied the root's creation, and was rightly refused. The workload now waits until its own client has seen the root.
