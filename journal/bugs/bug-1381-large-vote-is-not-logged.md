# Bug 1381: a large vote is not logged (open)

- **Found by:** the model that wrote [logged votes](../logged-votes.md), as their limit.
- **Symptom:** A vote on over 16,384 existing objects is lost with an agent or a primary. A competitor commits at once, and `tpc_finish` raises
  `FinishFailedError` after another resource has committed. The same holds beyond 65,536 locks of all open votes, and 262,144 of one vote with its new objects.
- **Cause:** A vote's locks must fit into one log entry, and every checkpoint has those of all open votes.
- **Fix:** None yet. Since [bug 1341](bug-1341-chunked-small-blobs-lose-a-logged-vote.md), new objects no longer count toward the first two limits.
- **Not built:** Locks in several entries, or as compressed ranges, change the log's format. One exclusive lock on the import marker, which every vote shares,
  needs no format, but a dead host would then stop all commits for 15 s. A refusal in `tpc_vote` would refuse commits of a promised size.
- **Test:** `LoggedVoteTest.repetitionAboveTheLimitPrecedesACompetitor`, expected to fail.
