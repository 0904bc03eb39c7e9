# Bug 280: a stall of 1 s stopped batch commits for a minute

- **Found by** a model's review of `ApplyWindow`, before the release of 0.4, and then shown on a server process.
- **Symptom.** A standalone server took `BATCH` commits of 10,000 objects beside 96 threads of small commits, and was paused for 1 s at random moments. After
  the 52nd pause, three batch commits took 59 s, while 653,000 small ones were saved. Such commits wait with their locks, so they also block other writers of their objects.
- **Cause.** A stall inside the application of a small commit became the member's speed, since a sample of 1 s erases the earlier ones. The next large commit was
  estimated thousands of times too high. Reports correct the backlog, but `JobPacer` and the pause for members that catch up had already turned the estimate into a
  time. The latter stops all commits; that was shown only in virtual time. Cold edits before a warm job give the same error without any stall.

| Option | Verdict |
|---|---|
| A fixed limit on a pause | Rejected: a job whose commits really take longer would exceed its share |
| Bound a pause by the primary's own apply time | Rejected: validation warms the primary's caches, so it can be 60 times faster than the standbys that the pause protects |
| Bound a pause by the time until a majority has applied the commit | Chosen. No stage can have been busy for longer, so a correct estimate is unchanged |
| Count a sample as at most 8 times its estimate | Chosen too, because the inflated speed also makes every flow heavy. By calculation, the start of cold work needs about one more report to be measured |

- **Also.** A heavy or batch flow needed a backlog below 4 ms, which an overload by light flows never leaves, and a batch flow is not shed. After 1 s, a commit
  now needs only the backlog of a light flow.
- **Not measured.** `bench batch` was not repeated. The shares that `ProposalQueueTest` requires in virtual time still hold.
- **Tests.** `ProposalQueueTest`: `stallInTheApplyOfAnEdit...` (two), `pauseAfterAnOverestimatedCommitFollowsItsRealDuration` and `batchCommitDoesNotHoldItsLocksThroughoutAnOverload`.
