# Bug 1340: a waiting competitor blocks a repeated vote (open)

- **Found by:** a model's independent test of the fix of [bug 1311](bug-1311-repeated-vote-waits-for-heap.md), with real processes.
- **Symptom:** An agent with 256 MiB of heap is down for 5 s between the vote and the finish of a commit of 12 MiB. Two commits of 42 MiB that write the same
  object reach the new agent first. The logged locks expire, and `tpc_finish` raises `FinishFailedError` after another resource has committed (3 of 3 runs).
  With one competitor the commit is saved.
- **Cause (from reading):** The first competitor waits for the logged locks. The second holds the priority in `VoteMemory` while it waits for the first one's
  heap. A repetition that needs over an eighth of the heap needs that priority.
- **Fix:** None yet. The repetition could take the priority from a holder that waits, but that alone is unsafe by reading: the holder keeps up to half of the
  heap, and a commit with the priority may grow to 80% while no commit is complete. That exception would have to count the former holder's bytes.
- **Workaround (untested):** A heap of over 24 times the commit's data, with which the repetition needs no priority.
- **Test:** `known-bugs/run.py 1340`, which is expected to fail.
