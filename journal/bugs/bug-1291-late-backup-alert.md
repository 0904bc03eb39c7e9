# Bug 1291: the alert for an old backup fired after the backup could no longer be continued

- **Found by:** a model's comparison of the manual's pages.
- **Symptom:** `TidemarkBackupTooOld` fired after 26 hours and 15 minutes. After 25 hours, the default retention, the next run fails and needs a new base.
- **Cause:** The threshold allowed for a daily backup, and ignored the retention.
- **Fix:** It fires after 24 hours and 15 minutes, which leaves 45 minutes. An earlier one would fire every day for a daily backup, so the manual says
  to lower it with `--follow`.
- **Cost:** A daily backup that is over 15 minutes late raises the alert.
- **Test:** The last case of `alerts-test.yml`, run by `MonitoringTest`. It fails with the old threshold.
