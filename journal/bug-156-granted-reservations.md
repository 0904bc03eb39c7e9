# Bug 156: Granted reservations exhausted the primary's heap

- **Found by** an independent model-written test of large commits.
- **Symptom.** With `-Xmx256m`, 50 jobs each put 130,000 keys into a map of their own, conflicted once, and took 15 s for the next attempt. The primary exited with `OutOfMemoryError` after 11 s, and two of three servers after 14 s. Version 0.2 fails too.
- **Cause.** `RequestAdmission` counts a `Reserve` only until it is answered. After the grant, its request and locks stayed for up to 20 s outside every budget.
- **Fix.** `Reservations` charges each grant to a pool for its size class, as `VoteResources` does for granted votes. If the pool is already exceeded, the grant expires at once. The attempt then runs without locks, its vote is validated like any other, and after a conflict `run` reserves again.
- **Rejected without a trial.** After `OVERLOADED` a client repeats the upload until its timeout, although its commit might not conflict. After a permanent refusal, `client.reserve` throws, and `run` never reserves again.
- **Result.** The case saves all 50 commits in 27 s, with one server and with three (one run each).
- **Cost.** A reservation above a 32nd of the heap excludes other such reservations, even unrelated ones, so a contended job can conflict until its `retryTimeout` while others fill the pool. With a small writer to each job's map every 10 ms, 20 jobs with attempts of 0.5 s were all saved in 6 s, and 4 jobs with attempts of 5 s in 12 s (one run each).
- **Test.** `ReservationMemoryTest.reservationsAboveTheBudgetExpireAndTheirVotesCommit`. Without the fix, all 20 reservations are held.
