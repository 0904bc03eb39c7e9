# Bug 651: a server kept the primary of each ended term for an hour

- **Found by:** `bin/check-endurance`. The live heap of the server that was never restarted rose from 135 to 314 MiB in 40 minutes, in steps, and did not level off.
- **Symptom:** A heap dump had six `ConflictIndex` objects, with 177 MiB of recently written keys against a budget of 61. Each term of over a minute as primary
  added about 3% of the heap, outside all budgets. A flapping primary could have exhausted it.
- **Cause:** `UploadReclaimer` waits a sixth of `history.max_snapshot_age` between passes. Timers cannot be cancelled, and this one refers to the term's votes.
- **Fix:** `CollectionContext` waits in steps of 10 s, which end with the term. The other timers of a term follow the vote and reservation timeouts.
- **Wrong guess:** That the caches were still filling, or that overload had left buffers behind: the steps followed overloaded periods, because those caused elections.
- **Test:** `EndedTermTest`.
