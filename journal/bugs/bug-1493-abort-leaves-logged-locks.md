# Bug 1493: an abort left the logged locks of a lost vote

- **Found by:** a model's independent test of the [renewal](../logged-votes.md#renewal), with real processes.
- **Symptom:** A signal interrupted a repetition's upload. After `abort()`, the worker's next commit of those objects raised `UnavailableError`, and others waited for 14 s.
- **Cause:** `ABORT` ends the vote of its connection, and the new agent had none. The same held for an interruption before the repetition, and for a plain abort
  after an agent's restart.
- **Fix:** If the commit was not saved, and its finish was interrupted or its `ABORT` could not be sent, the abort sends a vote with the same ID of logged locks, and
  aborts that. The vote writes nothing, and checks one OID at the end of the range, so it waits for no lock. No message changes.
- **Cost:** One connection and one logged vote in such an abort. It does not wait for an absent agent; the locks then expire as before. If the agent
  runs and the cluster is unavailable, the abort takes 10 s, and delays the other resources' `tpc_abort` (1512: found by a model's test of this fix, and accepted).
- **Test:** `test_abort_releases_the_locks_of_a_lost_vote`, at three steps. In the original case the next commit now takes 0.6 s (one run).
