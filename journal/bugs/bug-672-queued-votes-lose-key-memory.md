# Bug 672: a map job's own queue caused conflicts, and its reservations stalled all commits

- **Found by** sampling the commit thread beside the `map` job of `bench batch`, whose random keys never conflict.
- **Symptom.** On 32 cores the fleet's edit p99 was 346 ms, though one commit of the job took 11 ms to apply.
- **Cause.** The memory of keys holds about 60 commits of 20,000 keys, and 96 waited. So each vote's snapshot fell below the floor while it waited, and it conflicted
  needlessly. Its retry reserved. Each reservation was then compared three times with the packed locks of all the others, on the commit thread, and as a lock holder its commit was not paced.
- **Fix.** A vote with maps that must wait pins the memory at its snapshot, as a reservation does at its grant.
- **Limit.** Pins keep at most 6% of the heap, which for this job needs a heap of 2 GiB.
- **Test.** `MapVoteTest.waitingVoteKeepsTheMemoryOfKeysSinceItsSnapshot`.
