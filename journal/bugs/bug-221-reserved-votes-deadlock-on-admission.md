# Bug 221: two reserved votes deadlock in `RequestAdmission`

**Closed in 0.4.** Size classes and their formulas no longer exist: a waiting vote lies in [the spool](../commit-spool.md) and holds no pooled heap. Test: `ReservationMemoryTest.reservedVoteIsAdmittedBesideAWaitingVoteOfManyMaps`. The rest of this entry describes 0.3.

- **Found by** an independent model-written test of the fix of [bug 194](bug-194-reserved-votes-deadlock-on-permit.md).
- **Symptom.** With `-Xmx256m`, jobs of 5.5 MB and 9 MB wrote the same objects, and one key in each of 16,000 maps. The first was paused for 1 s, so
  the second got the reservation. Its commit was refused with `OVERLOADED` for 10 s, and the first was saved. With attempts of 9 s, the second's `run`
  threw `ConflictException`. No data was lost.
- **Cause.** A permit's lane depends on `VoteCost.computeLimitedBytes`, but the admission class on `computeBytes`, which adds 56 bytes for each map.
  The pool's size lies between the first vote's two costs. So the second gets a permit in another lane, and `RequestAdmission` refuses it while the
  first waits for its locks. No upload waits in the first's lane, so it never yields.
- **Rejected without a trial.** With classes by `computeLimitedBytes`, the first vote alone would exceed the pool of the middle class, and shut out
  that class instead. Permits by `computeBytes` would apply the limit of a seventh of the heap to the larger cost, and refuse commits that fit today.
  Yielding without a waiting upload would extend [bug 220](bug-220-unrelated-upload-ends-reservation.md).
- **Not tried.** `RequestAdmission` could report its refusals of reserved votes to `Votes`, which would then yield. Standbys refuse requests too, so
  that needs a new message.
- **Expected failure.** `ReservationMemoryTest.reservedVoteIsAdmittedBesideAWaitingVoteOfManyMaps`.
