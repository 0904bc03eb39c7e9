# Bug 680: a member below the format level stops with a broken invariant

- **Found by:** the first rolling test with a real second format of log entries.
- **Symptom:** A member of the previous release with an empty directory stopped with "Broken invariant: a log entry has this server's format",
  instead of the refusal that names both levels. No data was harmed.
- **Cause:** `EntryPrefetcher` decodes entries when they are appended, so it met the new format before apply had reached `RaiseFormatLevel`.
- **Fix:** It skips an entry that it cannot decode. Apply decodes the same bytes, so no damage is hidden.
- **Tests:** `NodePrefetchTest.readingAheadSkipsAnEntryOfALaterFormat` and `RollingUpgradeTest.nextReleaseWritesItsFormatOnlyAfterTheLevelRises`.
