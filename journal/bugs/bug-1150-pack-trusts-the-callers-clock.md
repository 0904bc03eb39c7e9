# Bug 1150: `pack(days=)` trusted its caller's clock

- **Found by:** a model that read the code for bug 1000.
- **Symptom:** With a clock that was ahead, a pack ended the undo of commits within its days, and collected objects of that age.
- **Cause:** ZODB subtracts the days from `time.time()`, and the storage compared the result with TIDs.
- **Fix:** The storage need not know whether the user chose the time: it takes each as an age, and only ever moves it back. A commit's TID
  reads the primary's clock, and a caller that is provably ahead of it loses the difference. If both clocks have jumped, as on a single host,
  a commit up to the pack's time is clearly younger than the age by the servers' `Timeline`; the age then counts in that timeline.
- **Rejected:** The timeline alone. It errs by 7%, so an exact `pack(t)`, which ZODB's tests need, would be impossible.
- **Failed first:** Correcting every offset. ZODB's `testPackWithGCOnDestinationAfterRestore` runs under a clock that gains a second for each
  reading, and was 16 s ahead. A time within the caller's last 10 s therefore stays. Limiting that to offsets below 5 minutes failed in one of
  three runs of the suite: that clock keeps its lead from earlier tests of the process.
- **Cost:** One more commit for each pack to an earlier time. After an outage of over a tenth of the age plus 10 minutes, a pack keeps more than it was asked to.
- **Remains:** A jump of both clocks below that tolerance is not noticed, and a pack to under 10 s ago can lose those seconds. Servers of 0.4 have no answer from their timeline.
- **Tests:** `test_pack_keeps_its_days_if_the_callers_clock_is_ahead` and `test_pack_keeps_its_days_if_the_servers_clock_has_jumped_too`.
  With libfaketime two days ahead, `pack(days=1)` had left 0 of 5 commits undoable (the caller alone) and 1 of 5 (the server too), and now leaves all.
