# Bug 156: Granted reservations exhausted the primary's heap

**Closed in 0.4.** Reservations now keep their locks in [the spool](../commit-spool.md), whose files hold what the heap cannot. None expires at its grant or locks more than it names. Test: `ReservationMemoryTest.reservationsBeyondTheHeapAreAllHeld`. The rest of this entry describes 0.3.

- **Found by** an independent model-written test of large commits.
- **Symptom.** With `-Xmx256m`, 50 jobs each put 130,000 keys into a map of their own, conflicted once, and took 15 s for the next attempt. The primary exited with `OutOfMemoryError` after 11 s, and two of three servers after 14 s. Version 0.2 fails too.
- **Cause.** `RequestAdmission` counts a `Reserve` only until it is answered. After the grant, its request and locks stayed for up to 20 s outside every budget.
- **Fix.** `Reservations` charges each grant to `HeapShare.RESERVATIONS`, and a large one takes 8 bytes for each lock ([bug 25](bug-25-commit-admission.md)). If it does not fit, the grant expires at once. The attempt then runs without locks, its vote is validated like any other, and after a conflict `run` reserves again.
- **Failed first.** Three pools by size class lay outside the summed budgets, and each could be exceeded by one reservation of any size. One above a 32nd of the heap excluded all others of its class.
- **Failed second.** Only a reservation above a 16th of the budget got the small form. An independent model-written test filled the budget with 15 just below that size, and 10 of 40 jobs of 4,000 keys starved. Above half the budget, every reservation over 32 KiB is now compacted, which locks its checked maps whole (`mediumReservationsAreCompactedInsteadOfExpiring`).
- **Rejected without a trial.** A reservation that waits for the budget stays in `RequestAdmission`, where it makes unrelated large votes fail. After `OVERLOADED` a client repeats the upload until its timeout, although its commit might not conflict. After a permanent refusal, `client.reserve` throws, and `run` never reserves again.
- **Result.** The case saves all 50 commits in 27 s, with one server (one run).
- **Cost.** The node cache has 4% of a heap of up to 5 GiB, instead of 8%.
- **Open.** While other reservations hold 400,000 to a million locks per 256 MiB (computed from the charges), a contended large job can conflict until its `retryTimeout`. Expected failure: `ReservationMemoryTest.reservationGetsTheBudgetWhenItsHolderCommits`.
- **Test.** `ReservationMemoryTest.reservationsAboveTheBudgetExpireAndTheirVotesCommit`. Without the fix, all 20 reservations are held.

## Tried and left out: a permit before the upload of a `Reserve`

In a prototype, a large reservation first announced its lock count, and waited in arrival order for the budget. With `-Xmx256m`, 30 jobs each put 130,000 keys
into a map of their own. Each cell is one run on a busy host.

| An editor writes one of the keys | Attempt | Expiry at the grant | Waiting for the budget |
|---|---|---|---|
| During every attempt | 3 s | All saved in 13 s | All saved in 16 s |
| During every attempt | 7 s | All saved in 21 s | All saved in 36 s |
| During every attempt | 15 s | All saved in 37 s | 14 failed with `UnavailableException` |
| During the first attempt | 15 s | All saved in 23 s | All saved in 32 s |

Waiting uses up `retryTimeout`. After an expiry and one more conflict, `run` reserves the conflicting map whole, which takes almost no budget. So the
starvation that remains needs a job with many objects or maps, or with many keys in maps that do not conflict; no such job was measured.

An ordinary upload permit for each `Reserve` of 2 MiB or more was tried too, in case concurrent uploads exhaust the heap. Without it, no server with 256 MiB
ran out of memory in 10 runs with 30 to 300 jobs and 0.6 to 11 MB of keys each, though refused reservations are uploaded repeatedly. With it, none of four
cases was faster or sent fewer bytes, and in one, 4 of 60 commits timed out.
