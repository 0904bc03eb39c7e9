# Bug 1511: `restore --to` refused a point that only a later base holds

- **Found by:** a model's independent test of the fix of [bug 1470](bug-1470-base-claims-history-lost-by-repair.md), with real processes. That fix made it reachable in this case.
- **Symptom:** The first base came from a server that had repaired a header, and a second from an intact one. A restore to the previous version exited with 2,
  and named a range that was too short. Before that fix it warned, and used the second base.
- **Cause:** The range of a backup started at the `firstTid` of its oldest base, not at the lowest of all bases.
- **Fix:** The range starts at the lowest `firstTid` of the bases that the increments have reached, for `restore` and in the results of `backup` and `merge-backup`.
  `RestoreTarget` still reads the oldest base's change log first. After a refusal it reads that of the base with the lowest `firstTid`, and accepts only a TID
  below the oldest base's. Reading only the later log was rejected: it may be trimmed or damaged, which would refuse targets that the increments decide.
  The format and retention are unchanged.
- **Cost:** One pass over the list of bases. If a later base has the lowest `firstTid`, a target that the oldest refuses is searched a second time. Not measured; loads and commits are unaffected.
- **Test:** `BackupDamageTest.restoreUsesALaterBaseWithALongerHistory`, which failed with "the backup covers" before the fix.
