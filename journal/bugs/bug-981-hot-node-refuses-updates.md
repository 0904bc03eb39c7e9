# Bug 981: the hot node refused updates on separate machines

- **Found by** a model's run of `vandel` on separate machines. The node took 28 to 48 of its 50 updates a second, and the others got `QUEUE_TIMEOUT`.
- **Cause.** An update through a standby occupied the object for three round trips.
- **Fix.** [Two round trips](../hot-node.md): a follower of three voters commits by itself, and the next reservation is granted while the previous commit is replicated.
- **Cost.** On links of 0.5 ms or more, up to one more small message to each follower for each write of the primary's log.
- **Tests.** `FollowerCommitTest`, `ReservationHandoverTest`, `LockTableTest.waitingVoteIsPassedByOneReservationAtMost`.
