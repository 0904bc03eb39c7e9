# Bug 1000: `--keep` trusted the clock of the command's host

- **Found by:** a model's independent test.
- **Symptom:** On a host that was 2 h ahead, `gc --keep 1h` deleted an object that was seconds old, and `history trim --keep 1h` dropped all history.
- **Cause:** Both subtracted the duration from the local clock, and compared the result with times of the cluster's clock.
- **Fix:** `KeptHistory` sends the duration in an optional field of `history.locate`. Any server resolves it with its `Timeline`, which sums
  monotonic intervals. A standby that lags gives an earlier TID, which is the safe side.
- **Servers of 0.4** ignore the field. The duration then ends at the earlier of the local clock and the last TID, so one correct clock suffices.
- **The same mistake:** `backup --retention` deleted bases by its host's clock alone. A base now expires only if the timeline agrees too.
  `merge-backup` has no server, and takes the backup's last TID as the second clock.
- **Rejected:** The last TID as the only clock. It stands still in an idle database, where `--follow` would add bases without ever deleting one.
- **Cost:** Downtime does not count, and the timeline's sparse samples keep up to 7% more. A `gc --keep` within that margin of the retained history can be refused.
- **ZODB's `pack(days=)`** had the same mistake: [bug 1150](bug-1150-pack-trusts-the-callers-clock.md).
- **Tests:** `WrongClockTest` (generic), `BackupLifecycleTest.retentionDeletesABaseOnlyIfTheClustersClockAgrees`.
