# Bug 891: the lag metric was far too low after a failover

- **Found by:** a model's independent test of release 0.4, with server processes.
- **Symptom:** A standby was paused while a replica died, and later became the primary. `tidemark_member_lag_seconds`, an upper bound by the manual, was 7 s instead of 38 s.
- **Cause:** So that idle time is no lag, a member counted as current whenever it had as many commits as the observer. The resumed standby lacked the same commits.
- **Fix:** Such a match counts only while the observer is the primary of the term in which it saw it, since only that server applies each commit before it is saved.
  Otherwise the bound is the member's last TID.
- **Rejected:** Asking whether the observer has a lease. Its `isCurrent` stays true for a moment after a pause, which is when the check runs. The start of its last
  completed read barrier would be exact, but tighter only for a member that is silent across a failover.
- **Cost:** For such a member the bound can include idle time before its last answer.
- **Test:** `LagTrackerTest.serverThatLaggedItselfDoesNotConfirmASilentMember`.
