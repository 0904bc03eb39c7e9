# Bug 1311: a repeated vote waited for the heap of its competitor

- **Found by:** a model's independent test of [logged votes](../logged-votes.md), with real processes.
- **Symptom:** After a restart of the agent, a commit of 45 MiB reached it before the repetition of a lost vote on the same object. The logged locks
  expired, and `tpc_finish` raised `FinishFailedError` after another resource had committed.
- **Cause:** A priority inversion. The competitor held over half of the agent's heap while it waited for the locks, and their owner waited in `VoteMemory`.
- **Fix:** `LOGGED_VOTE` has a flag for a repetition. With it, a request may fill seven eighths of the heap instead of half, and the part that needs no
  priority is an eighth instead of a sixteenth.
- **Not covered:** A repetition still waits if it exceeds those limits. Making the competitor fail would free the heap, but a vote in progress cannot be cancelled
  from another connection.
- **Cost:** While a repetition runs, commits can take seven eighths of the agent's heap instead of half.
- **Tests:** `test_repeated_vote_passes_a_competitor_that_fills_the_heap`, `VoteMemoryTest`.
