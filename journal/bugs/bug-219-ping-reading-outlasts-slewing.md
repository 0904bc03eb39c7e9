# Bug 219: a ping's reading disputed a clock that had been slewed to the correct time

- **Found by** an independent model-written test of the [pause detection for clients of 0.2](bug-57-slow-standalone-clock.md), which introduced it.
- **Symptom.** A standalone server's machine paused for 3 s, and its clocks were then slewed to the correct time. With only a client of 0.2,
  `restore --to TIME` refused times after the correction.
- **Cause.** Once the lag was under 1 s, no ping replaced the last reading. It was extrapolated with the slewed monotonic clock, so it
  stayed just over 1 s ahead until it expired after 25 hours.
- **Fix.** A later baseline is an upper bound of the client's clock, and the reading is lowered to that bound.
- **Rejected.** Removing the reading when a ping reveals no lag would let one delayed ping end a valid dispute.
- **Cost.** One map lookup per ping. A client that leaves before the correction gives no later baseline, so its reading still lasts until
  it expires or another machine confirms the server's clock, as a current client's does.
- **Tests.** `PingClockTest.pauseIsRecordedUntilSlewingHasCorrectedBothClocks` fails without the fix. `delayedPingDoesNotEndADispute`
  covers the delay.
