# Bug 220: an unrelated upload ends the reservation of a delayed vote

**Closed in 0.4.** Upload permits no longer exist: a waiting vote lies in [the spool](../commit-spool.md) and holds nothing that another upload needs. Test: `ReservationMemoryTest.reservedVoteKeepsItsLocksBehindAReservationWhileAnUnrelatedLargeVoteIsSaved`. The rest of this entry describes 0.3.

- **Found by** an independent model-written test of reservations. It is a regression from [bug 194](bug-194-reserved-votes-deadlock-on-permit.md).
- **Symptom.** With `-Xmx1g`, the vote of a reserved batch of 17 MiB waited 3 s for a small two-phase commit, while an unrelated reserved job of
  17 MiB committed. An editor then passed the batch. With attempts of 14.5 s, its `run` threw `ConflictException`. No data was lost.
- **Cause.** `Votes.yieldPermitIfNeeded` refused the vote for any upload in its lane, and the refusal released the reserved locks.
- **Fix.** The vote keeps its permit while its chain of blockers ends at a granted vote, which needs no permit. The check repeats every second,
  so the vote still yields if a reservation blocks it afterwards.
- **Cost.** The other upload waits for that granted vote too, as it did before the fix of bug 194. Behind a vote that was held for 15 s,
  a job with attempts of 11 s threw `UnavailableException` in two of two runs.
- **Tests.** In `ReservationMemoryTest`: `reservedVoteKeepsItsUploadPermitBehindAGrantedVote`,
  `reservedVoteBehindAWaitingVoteYieldsOnlyToAReservation` and `reservedVoteYieldsToAReservationAfterAGrantedVoteEnds`.
- **Open.** Behind a reservation, the vote still yields to an upload of a third transaction. A request for a permit states that its client holds a
  reservation, but not which, so the primary receives the same requests as in a deadlock. A fix needs that ID in the protocol, and was not tried.
  Expected failure: `reservedVoteKeepsItsUploadPermitBehindASmallReservedCommit`, whose upload must then name reservation 5.
