# Bug 200: a copy that had run once could replace its original unnoticed

- **Found by** an independent model-written test of the fix of bug 184.
- **Symptom.** An old copy of a standalone server's directory ran once, and was then moved to the original's path. It started without 20 of 23 saved objects.
  So did a snapshot from before a rename, once any copy had run.
- **Cause.** A start checked the renamed marker of the directory in which its log last ran, but not that of its current directory.
- **Fix.** It checks both. It skips the second only if the directory in which the log last ran still exists, because a new copy may reuse a deleted copy's path.
- **Limit.** A copy that has run, and is then copied instead of moved over its original, looks like that case, and starts.
- **Cost.** Up to three more reads of a marker at a start.
- **Tests.** `RolledBackDirectoryTest.refusesStartedCopyThatIsMovedOverOriginal` and `refusesRollbackOfRenamedDirectoryAfterCopyHasStarted` fail without the fix.
