# Bug 1380: a lost vote outlasts its logged locks (open)

- **Found by:** the model that wrote [logged votes](../logged-votes.md), as their limit.
- **Symptom:** The agent or the cluster is away for over 15 s between the vote and the finish, or the repetition takes until 60 s after the loss. A competitor
  commits, and `tpc_finish` raises `FinishFailedError` after another resource has committed.
- **Cause:** The primary releases the locks, since it cannot tell a dead host from a slow one.
- **Fix:** [None is possible](bug-41-zodb-waits.md) without letting one dead host block its objects for good. The [renewal](../logged-votes.md#renewal) has
  removed the cases in which the worker was back in time, and only its repetition was slow.
- **Test:** `LoggedVoteTest.repetitionAfterTheTimeoutPrecedesACompetitor`, expected to fail.
