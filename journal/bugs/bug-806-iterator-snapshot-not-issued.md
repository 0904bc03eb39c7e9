# Bug 806: the iterator failed on a restored cluster, and at an agent's restart (807)

- **Found by:** a model's independent test.
- **Symptom:** `UnavailableError`, with a claim that the TID was not issued or that the database was restored.
- **Cause:** The iterator pins a computed TID. A cluster with ancestors, and an agent that checks another agent's token, accept only issued
  ones.
- **Fix:** The agent pins the equivalent TID; the token's cluster ID already excludes an abandoned history. On each new connection the
  iterator first uses its issued token, after which the agent accepts lower TIDs of that history.
- **Rejected without a try:** Rounding up to an issued TID merges one more commit into the oldest state, and rounding down may pass the
  horizon.
- **Cost:** One more request for each new connection of an iterator. Not timed.
- **Test:** The restart and the restore of the [generic test](../zodb-history-reads.md).
