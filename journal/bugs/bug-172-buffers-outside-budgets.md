# Bug 172: buffers outside the budgets can overcommit a small heap

**Closed in 0.4.** Large replies are [read in parts](../streams.md), and every vote is in [the spool or the pool](../commit-spool.md) from its first byte, on
standbys too. The shares add up to 88%. Tests: `LargeLoadTest`, `ConcurrentLargeCommitsTest`, and the peak checks of `ScriptedServer.checkCommitMemory`. The rest of this entry describes 0.3.

- **Found by** a model's review of fixed sizes for [bug 171](bug-171-slow-standby-exhausts-heap.md). It is computed; no run has shown it.
- **Cause.** The budgets add up to 99% of a heap of up to 3 GiB. Beside them, `SuccessorTable` took up to 32 MiB, `ChangeTail` 17.6 MiB and the
  primary's recent references up to 8 MiB: 22% of 256 MiB.
- **Fix.** Each of the three has a share of 1%. They are caches, so nothing is refused. Connections, large replies and catch-up each give up 1%.
- **Cost.** Those budgets are 8%, 3% and 3% instead of 9%, 4% and 4%. The default tail is below 8 MiB under 1.8 GiB of heap, and 1.2 MiB at
  `-Xmx256m`, so lagging clients read the disk sooner. There, loads are predicted for 262,144 objects instead of 4 million, which need
  3.2 GiB. Throughput was not measured.
- **What remains.** A reply above its budget is read alone, and can take a seventh of the heap. Also uncharged are the pools of small commits,
  a vote between its last chunk and its admission, and a standby's second copy of a vote that it forwards. A follower's 8 MiB of unwritten
  entries fit the shares that only a primary uses.
- **Why.** The documented limits of commits, uploads, reservations and recent keys take 72%. With such a reply (14%), connections (8%) and
  the node cache (4%), 2% would remain for all others. So fixed shares can neither cover it nor return to a total of 96% without
  starving a budget. A fix needs budgets that borrow from one total, which was not tried.
- **Tests.** `HeapTotalTest`; its `replyAboveItsBudgetFits` is an expected failure.
