# Bug 1340: a waiting competitor blocked a repeated vote

- **Found by:** a model's independent test of the fix of [bug 1311](bug-1311-repeated-vote-waits-for-heap.md), with real processes.
- **Symptom:** An agent with 256 MiB of heap was down for 5 s between the vote and the finish of a commit of 12 MiB. Two commits of 42 MiB that wrote the same
  object reached the new agent first. The logged locks expired, and `tpc_finish` raised `FinishFailedError` after another resource had committed.
- **Cause:** The first competitor waited for the logged locks. The second held the priority in `VoteMemory` while it waited for the first one's heap. A
  repetition above an eighth of the heap needs that priority. The 15 s of the locks ran on, although their owner was back.
- **Fix:** The worker [renews the locks](../logged-votes.md#renewal) while it repeats its vote. The competitor gives up after 10 s, as it did, and frees its
  heap. A waiting repetition is the next to get the priority, so further competitors cannot pass it.
- **Rejected:** Taking the priority from a holder that waits. The holder keeps up to half of the heap, and a commit with the priority may grow to 80%.
- **Result:** The original case fails on 34ca6f08. It now saves the commit after 21 s, also with six competitors that retry (one run each).
- **Cost:** A thread and periodic outcome queries during a repetition. Other writers can wait for up to 60 s instead of 15. Not timed.
- **Tests:** The tests of outcome queries in `LoggedVoteTest`, `test_slow_repetition_renews_the_locks_of_the_lost_vote`, and
  `VoteMemoryTest.waitingRepetitionTakesThePriorityBeforeOtherCommits`.
