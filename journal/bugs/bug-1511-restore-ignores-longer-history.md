# Bug 1511: `restore --to` refuses a point that only a later base holds (open)

- **Found by:** a model's independent test of the fix of [bug 1470](bug-1470-base-claims-history-lost-by-repair.md), with real processes. That fix made it reachable in this case.
- **Symptom:** The first base came from a server that had repaired a header, and a second from an intact one. A restore to the previous version exits with 2,
  and names a range that is too short. Before that fix it warned, and used the second base.
- **Cause:** The range of a backup starts at the `firstTid` of its oldest base, not at the lowest of all bases.
- **Fix:** None; it was found after the last change of the release's code. `RestoreTarget` would also have to read the change log of the other base.
- **Workaround:** Start a new backup from the intact server, while that has the history.
- **Test:** `BackupDamageTest.restoreUsesALaterBaseWithALongerHistory`, which is expected to fail.
