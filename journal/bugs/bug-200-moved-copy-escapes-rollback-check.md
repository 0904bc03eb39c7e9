# Bug 200: a copy that had run once could replace its original unnoticed (partly fixed)

- **Found by** an independent model-written test of the fix of bug 184.
- **Symptom.** An old copy of a standalone server's directory ran once, and was then moved to the original's path. It started without 20 of 23 saved objects.
  So did a snapshot from before a rename, once any copy had run.
- **Cause.** A start checked the renamed marker of the directory in which its log last ran, but not that of its current directory.
- **Fix.** It checks both. It skips the second only if the directory in which the log last ran still exists, because a new copy may reuse a deleted copy's path.
- **What remains.** A copy that has run still starts at its original's path if it has counted as many writes, or if its own former path still exists.
- **Cost.** An intact original that is moved to the path of a deleted copy with more writes is refused, and must use another path. The fix stays,
  because that refusal loses nothing.
- **No complete fix exists.** Once two copies have run, each has writes that the other lacks. Moving one over the other is the same sequence of
  operations whether the operator discards a test or loses the production data. Only the operator knows which one counted.
- **Tests.** `RolledBackDirectoryTest.refusesStartedCopyThatIsMovedOverOriginal` and `refusesRollbackOfRenamedDirectoryAfterCopyHasStarted` fail without the fix.
  `refusesCopyWithMoreWritesThatIsMovedOverOriginal` and `startsOriginalThatIsMovedOverCopyWithMoreWrites` are expected failures.
