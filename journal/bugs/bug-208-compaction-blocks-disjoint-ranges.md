# Bug 208: compacted reservations starved jobs on disjoint ranges of one map

- **Found by** an independent model-written test of the fix for bug 156, which introduced it.
- **Symptom.** With `-Xmx1g`, 22 jobs each checked their own range of a shared map, and put 2,500 keys into it. 10 failed with `ConflictException`.
  With 20 shorter jobs, a writer outside every range waited 10 s.
- **Cause.** Above half the budget, a reservation is compacted, which turned a checked range into a lock of the whole map.
- **Fix.** `KeyBounds` keeps one interval around a request's keys and ranges in each of its first 8 maps. Locks on a root conflict only if those
  intervals overlap. A bound has at most 64 bytes, so all fit a reservation's fixed charge.
- **Result.** All 22 jobs are saved, and that writer waits at most 0.2 s (one run each).
- **Rejected without a trial.** Compacting later only moves the limit, and lets full forms fill the budget again.
- **Cost.** While a large reservation exists, each vote's bounds are computed too.
- **Limit.** Interleaved ranges, keys with a common prefix of 64 bytes, and further maps are delayed as before; that is part of bug 156.
- **Tests.** In `ReservationMemoryTest`: `compactedReservationsOfDisjointRangesAreHeldTogether` and `compactedReservationLocksOnlyWithinItsKeyBounds`.
  The latter replaces a test that expected the lock of the whole map.
