# Bug 174: a large reservation did not delay checks of its keys

**Found by** an independent model-written test of bug 25's fix. An import of 100,000 keys and a serializable scan of that map held
reservations at once, and the scan's reserved attempt conflicted. No release had the bug.

**Cause.** A large reservation kept a map in `RangeLocks` only if it checked ranges there itself, and `SortedLocks` has IDs of keys, which
no range can be compared with. So nothing compared its written keys with another request's ranges.

**Fix.** A written map also stays in `RangeLocks`, within the same half of the budget, unless it has one key and is among over 1,000. Any other is
incompatible with every checked range of that map.

**Failed first.** An independent model-written test found two faults in the first version. It omitted every map with one key, which delayed
checks of its other keys. And three imports filled the budget, which [compaction](bug-156-granted-reservations.md) now prevents.

**Cost.** In such a map, a check of unrelated keys waits too. A large reservation takes more of its budget.

**Tests.** `ReservationMemoryTest.largeReservationDelaysChecksOfItsKeys` and `largeReservationWaitsForAGrantedCheckOfItsKeys`.
