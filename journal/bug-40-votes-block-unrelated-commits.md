# Bug 40: large, waiting or abandoned votes block unrelated commits

**Found by** independent model-written tests of commits and of ZODB.

| How it showed | Cause | Fix |
|---|---|---|
| One granted vote of 40 MiB made every other `vote()` fail | All granted votes shared one pool | A pool for each size class |
| Forty votes of 1 MB that waited for a reservation made every commit fail | They filled the pool of small requests | Waiting votes get three quarters of it; one more is refused, and retried |
| A closed client's waiting `clear` blocked all writers of its map | Only granted votes expired | A waiting two-phase vote is refused every half timeout, and keeps its position only if its client repeats it |

**Rejected without a try.** Expiring waiters starves them. An `Abort` at disconnection could arrive after the reconnected client has been
granted the same commit ID.

**Cost.** A waiting two-phase vote is uploaded again every second. That is why votes of 2 MiB or more are exempt: they wait until
their locks are free, as one-phase commits do, also after their client has gone.

**Tests.** `CommitAdmissionTest`: `grantedLargeVoteRefusesOnlyVotesOfItsSize`, `waitingVotesLeaveRoomForUnrelatedCommits` and
`waitingVoteKeepsItsPositionOnlyWhileItsClientRepeatsIt`.
