# Bug 65: an interrupted `recover`, `convert` or `restore` could not be repeated

- **Found by:** an independent model-written test of the operator's commands.
- **Symptom:** The repeated command exited with 6, although its directory held no usable cluster.
- **Cause:** `recover` and `convert` built each `server-N` in the target itself. `restore` took the entries that it had already renamed for foreign contents.
- **Fix:** `recover` and `convert` build everything in `.converting` and rename the entries last. `restore` moves aside what it finds beside `.restoring`. Still open: a crash between the last renames of `recover` or `convert` needs an emptied target, and `recover` as root creates files that root owns.
- **Cost:** None.
- **Test:** `InterruptedRecoveryTest.recoveryCanBeRepeatedAfterAFailureWhileCreatingServers`, `RestoreTest.restoreCanBeRepeatedAfterItsLastRename`, and the expected failure `recoveryCanBeRepeatedAfterACrashBetweenItsLastRenames`.
