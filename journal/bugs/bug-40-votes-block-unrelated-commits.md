# Bug 40: large, waiting or abandoned votes block unrelated commits

**Found by** independent model-written tests of commits and of ZODB.

| How it showed | Cause | Fix |
|---|---|---|
| One granted vote of 40 MiB made every other `vote()` fail | All granted votes shared one pool | A pool for each size class |
| Forty votes of 1 MB that waited for a reservation made every commit fail | They filled the pool of small requests | Waiting votes get three quarters of it; one more is refused, and retried |
| A closed client's waiting `clear` blocked all writers of its map | Only granted votes expired | A vote or reservation that waits for locks lasts only while its client renews it, and `Abort` withdraws it |

**Rejected without a try.** Expiring waiters starves them. An `Abort` at disconnection could arrive after the reconnected client has been
granted the same commit ID.

**Replaced.** The first fix refused a waiting vote every second, and its client uploaded it again. That could not cover one-phase commits or
votes of 2 MiB and more. `RenewVote` and `RenewReservation` carry no data, and servers of 0.2 accept them.

**Cost.** Four small messages a second for each request that is unanswered for 250 ms. A client of 0.2 sends none, so its request is
refused after a wait of 2 s, and its retry queues last.

**Tests.** `CommitAdmissionTest`: `grantedLargeVoteRefusesOnlyVotesOfItsSize` and `waitingVotesLeaveRoomForUnrelatedCommits`. `LockWaitTest`, and in the client
`CommitTest`: `voteIsRenewedUntilItIsAnswered` and `reservationIsRenewedWhileItWaits`.
