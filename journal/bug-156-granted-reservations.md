# Bug 156: Granted reservations exhausted the primary's heap

- **Found by** an independent model-written test of large commits.
- **Symptom.** With `-Xmx256m`, 50 jobs each put 130,000 keys into a map of their own, conflicted once, and took 15 s for the next attempt. The primary exited with `OutOfMemoryError` after 11 s, and two of three servers after 14 s. Version 0.2 fails too.
- **Cause.** `RequestAdmission` counts a `Reserve` only until it is answered. After the grant, its request and locks stayed for up to 20 s outside every budget.
- **Fix.** `Reservations` charges each grant to `HeapShare.RESERVATIONS`, and a large one takes 8 bytes for each lock ([bug 25](bug-25-commit-admission.md)). If it does not fit, the grant expires at once. The attempt then runs without locks, its vote is validated like any other, and after a conflict `run` reserves again.
- **Failed first.** Three pools by size class lay outside the summed budgets, and each could be exceeded by one reservation of any size. One above a 32nd of the heap excluded all others of its class.
- **Failed second.** Only a reservation above a 16th of the budget got the small form. An independent model-written test filled the budget with 15 just below that size, and 10 of 40 jobs of 4,000 keys starved. Above half the budget, every reservation over 32 KiB is now compacted, which locks its checked maps whole (`mediumReservationsAreCompactedInsteadOfExpiring`).
- **Rejected without a trial.** A reservation that waits for the budget stays in `RequestAdmission`, where it makes unrelated large votes fail. After `OVERLOADED` a client repeats the upload until its timeout, although its commit might not conflict. After a permanent refusal, `client.reserve` throws, and `run` never reserves again.
- **Result.** The case saves all 50 commits in 27 s, with one server (one run).
- **Cost.** The node cache has 4% of a heap of up to 5 GiB, instead of 8%.
- **Open.** While other reservations hold 400,000 to a million locks per 256 MiB (computed from the charges), a contended large job can conflict until its `retryTimeout`. A fair queue needs a permit before the upload of a `Reserve`, which was not tried. Expected failure: `ReservationMemoryTest.reservationGetsTheBudgetWhenItsHolderCommits`.
- **Test.** `ReservationMemoryTest.reservationsAboveTheBudgetExpireAndTheirVotesCommit`. Without the fix, all 20 reservations are held.
