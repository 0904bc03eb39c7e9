# Bug 1002: with one voter down, the primary's drifting clock dated commits without a limit

- **Found by:** a model's independent test.
- **Symptom:** The primary's wall clock ran 8% slow for 75 s. A restore to 3 s before an overwrite contained that overwrite.
- **Cause:** `ClusterClock` followed the wall clock whenever that was within 1 s of the last value, so small differences added up. Only a
  majority corrected it, which two disagreeing voters lack.
- **Fix:** A replicated cluster follows the wall clock only while another voter's reading is within 0.5 s of it. A time that all recent readings
  contradict is recorded with the farthest wall clock as its alternative, or as unknown if wall clocks contradict it in both directions.
- **Rejected:** Following only the monotonic clock, which a time daemon slews too. Following up to the full tolerance of 1 s, which would leave
  the time at the edge of the standby's confirmation.
- **Cost:** With one voter down and the only standby's clock wrong, commits now have two times, and a search or restore between those is refused.
  Two clocks cannot tell which of them is wrong. The primary lists the voters' readings once for each log entry; that was not timed.
- **Tests:** `ClusterClockTest.recordedTimesBoundTheTrueTimeWhileOneVoterHasWrongClocks` (200 generated faults) and
  `timeStaysExactWhileThePrimarysWallClockDriftsWithOneVoterDown`.
