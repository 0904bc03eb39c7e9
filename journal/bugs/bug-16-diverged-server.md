# Bug 16: a diverged server mixed two histories, or lost its commits to a copy

- **Found by** an independent model-written test of replication.
- **Symptom.** Two servers were restored from snapshots and trusted. The third returned, and either served values of both histories or,
  after a log purge, replaced the only state that held the abandoned commits.
- **Causes.** Both histories elected a primary in the same term, and Raft takes entries of equal index and term for equal. The check
  of the history looked only at the entry before a batch. A store copy had no check.
- **Fix.** A trusted start skips 2^16 to 2^20 terms at random. The minimum also keeps the abandoned log from winning an election.
  `Batch.contradictsEntry` compares the whole batch. The applier applies its committed entries before it copies, and a copy is
  completed only if its epochs contain the server's own last TID. Otherwise the server stops and keeps its files.
- **Rejected.** An epoch ID in each entry changes the log's format, and would be compared only after the entry had joined the diverged log.
- **Tests.** `DivergedHistoryTest.trustedDisksReuseNoTermOfTheAbandonedHistory` and `DivergedMemberTest` fail without the fix. The simulation
  checks that no tolerated fault makes a copy look diverged.
- **Cost.** A server replays its log before a copy instead of dropping it. Terms have 31 bits, which allows at least 2,000 trusted starts in a row.
- **Limit.** If every voter is rolled back and none is trusted, no term is skipped. A read replica that was not rolled back could then
  still meet its own term again. This was not reproduced.
