# Bug 148: a deposed primary stopped a server that had lost its log

- **Found by** a model's reading of the fix of [bug 17](bug-17-checkpoint-beyond-log.md). No release has the bug.
- **Symptom.** A primary was paused with uncommitted entries, and the others committed in a new term. One of them restarted without `log/`.
  The old primary reached it first, and it stopped with a `DivergedLogException` that asked the operator to move its data aside.
- **Cause.** The term is stored in `log/`, so the server took the old primary for current, and compared its checkpoint with uncommitted entries.
- **Fix.** Before the comparison, the server moves to the term of its checkpoint or installed copy. It then rejects the old primary, which steps down.
  Raft is safe if any server raises its term. A primary of another history is detected once its term has reached that one.
- **Rejected.** Merely skipping the comparison for a lower term would let the server follow such a primary.
- **Cost.** None.
- **Test.** `DivergedHistoryTest.deposedLeaderDoesNotStopAServerThatLostItsLog`.
