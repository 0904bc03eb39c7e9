# Bug 184: one start of a copy disabled a standalone server's rollback check

- **Found by** an independent model-written test of the fixes of bugs 10 and 110.
- **Symptom.** A copy of the directory ran once on the same machine. The original was later rolled back in place, started without
  23 of 26 saved objects, and issued an OID again.
- **Cause.** A copy shares the name of the original's disk marker, and deleted or overwrote that file.
- **Fix.** A standalone server renames a marker that names another log directory, adding that directory's hash. A running original keeps
  writing to the renamed file. A start also checks the renamed marker of the directory in which its log last ran.
- **Rejected without building.** Comparing inodes in `restoreIfMissing` does not cover an original that is stopped while the copy runs.
  Selecting the marker by the current path would refuse a new copy at the path of a deleted one.
- **Limit.** A log that last ran under 0.1 or 0.2 has no hash of its directory, so no renamed marker applies to it.
- **Cost.** One small file in the marker directory for each directory that has run the database.
- **Test.** `RolledBackDirectoryTest.refusesRollbackAfterCopyHasStarted` fails without the fix.
- **Replaced** by the rule of [bug 200](bug-200-moved-copy-escapes-rollback-check.md), under which no copy starts.
