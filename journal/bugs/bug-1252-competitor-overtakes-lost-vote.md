# Bug 1252: a competitor overtook a lost ZODB vote, after another resource had committed

- **Found by:** a model's independent test, as the remainder of [bug 41](bug-41-zodb-waits.md).
- **Symptom:** The agent restarted, or the primary changed, between `tpc_vote` and `tpc_finish`. A waiting writer got the locks first. `tpc_finish`
  raised `FinishFailedError`, and only the other resource was saved.
- **Cause:** A vote's locks were only in the primary's memory, and only its own agent could renew them.
- **Fix:** [Logged votes](../logged-votes.md).
- **Cost:** One more round through the cluster for a vote with several resources; [the design](../logged-votes.md#cost) has the figures.
- **Tests:** `test_logged_votes.py`, `LoggedVoteTest`. The tests of a vote whose locks are gone now switch the logging off.
