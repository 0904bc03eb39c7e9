# Bug 142: `member recover` dropped an intact log if both checkpoint files were missing

- **Found by** a model's reading of the recovery code, and reproduced with the commands.
- **Symptom.** After a kill and the deletion of `checkpoint` and its mirror, the recovery exited with 0, and an object had its previous value.
- **Cause.** No checkpoint means a new database. The replay then began at index 1, which was purged, and ended there.
- **Fix.** `SuccessorState` exits with 4, as for two damaged checkpoints, if there is none, the replay ends below the store's last
  commit, and the log continues after a gap. The message names that commit. An operator who accepts the loss moves `log/` aside.
- **Rejected.** A replay from the store's last commit. Only the checkpoint has the fences, so it could apply a commit that a client was
  told is not saved.
- **Cost.** One more step in that situation, also if the log has no later commit.
- **Test.** `SuccessorClusterTest.recoveryRefusesToDropALogWhoseCheckpointIsMissing` fails without the fix.
