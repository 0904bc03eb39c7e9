# Bug 194: two large commits with reservations deadlocked on an upload permit

- **Found by** a model's reading of the upload permits, and then reproduced with one server and `-Xmx256m`.
- **Symptom.** Two reserved attempts each stored 9 MiB, and the first also wrote an object that the second had reserved. They failed with
  `UnavailableException` after 15 s and 10 s.
- **Cause.** The first vote kept its upload permit while it waited for the second's locks, and the second waited for that permit. Only votes without
  a reservation were refused in that situation.
- **Fix.** A vote that names a reservation is refused with `OVERLOADED` once it has waited 1 s for locks and another upload waits in its lane.
  Its client releases the permit and retries.
- **Result.** The second commit is saved after 0.5 s, and the first gets its conflict after 1.2 s (one run).
- **Rejected without a trial.** An immediate refusal would end a vote's reservation whenever a small commit delays it for a millisecond.
- **Cost.** Such a deadlock lasts up to 1 s. The primary cannot tell whose upload waits, so it also refuses a vote that is only delayed for that long.
  The repeated vote has no reservation, and may conflict. [Bug 220](bug-220-unrelated-upload-ends-reservation.md) narrows this.
- **Tests.** In `ReservationMemoryTest`: `reservedVoteThatWaitsForLocksYieldsItsUploadPermit` and `reservedVoteKeepsAnUploadPermitThatNoOtherUploadNeeds`.
- **Also found by** an independent model-written test of the fix for bug 173: a job that lost its reservation in a pause or a change of primary
  deadlocked with the next holder in the same way. Its cases pass now, with commits of 9 MiB and 5 MiB.
