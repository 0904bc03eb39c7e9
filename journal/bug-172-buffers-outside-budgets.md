# Bug 172: buffers outside the budgets can overcommit a small heap (open)

- **Found by** a model's review of fixed sizes for [bug 171](bug-171-slow-standby-exhausts-heap.md). It is computed; no run has shown it.
- **Cause.** The budgets add up to 99% of a heap of up to 3 GiB. `ChangeTail` takes 2.2 times `changes.tail_size` beside them, which is 7% of 256 MiB.
  Also uncharged are the primary's recent references, a follower's unwritten entries (a window of 8 MiB), the pools of small commits, and a
  vote between its last chunk and its admission. A standby that forwards a vote still holds both it and the copy from the log.
- **Attempt.** The log tail and the repaired versions took 3 of the 4 unassigned percent. No share for the change tail fits the rest: 1% would
  reduce it from the documented 8 MiB to 1.2 MiB at `-Xmx256m`. So fixed shares cannot hold all documented sizes. A fix needs budgets that
  borrow from one total, which was not tried.
- **Test.** `ChangeTailMemoryTest`, an expected failure.
