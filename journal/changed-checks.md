# Review of the checks that were changed after they had failed

**Problem.** A check that its author changes after a failure may have been loosened. A model that wrote none of these changes compared each with its
earlier form.

| Check | The change | Finding |
|---|---|---|
| The simulator's slow link | A backlog arrived at once when the link recovered | Looser: long delays of single frames had gone from the phase with faults. The backlog again keeps the rate, as in 0.4, and is cut only when all faults end. The seeds of `SimulationTest` and 202 random ones pass |
| `GraphWorkload` | It accepted any refusal about the start of the history, with a short retention | Looser than needed. The collection must now have asked for a snapshot below the TID that the refusal names |
| `CommitQueueTest` | Its waiters for a reservation became a backlog for the log | Right, since the old form asserted bug 842. But nothing checked any more that all such waiters get an answer. `smallVotesBehindAReservationAreAnsweredAndNeverShed` has the old set-up |
| `MemberTypeTest` | One test moved to `AccessCommandTest` | As strict. The old one wrote without a grant, which no promise restricts. The new one forges three headers under a grant, for inserts and changes |
| `HorizonPolicyTest` | It passes the result of `SpaceLimits` instead of the disk's figures | As strict: the same assertions, and the real thresholds |
| `DivergedMemberTest` | It writes until the log has passed the diverged server's | As strict. No assertion changed, and the set-up now always reaches the store copy that it tests |
| `checkStructure` | It accepts any node size for a root that stores none | Right: such a root accepts writes of any size. A stored size is still enforced |
| The simulation's undo | It accepts an expired snapshot | Narrow enough: only for an undo, in runs that may fill a majority's disks, and beyond the documented 10 s |
| The simulation's heap refusal (bug 1271) | It accepted a need of 120 to 149 KiB at a limit of 128 KiB | Looser than needed: a refusal below the limit is wrong, so the range now starts at 128 KiB. The oracle still checks that the commit is not saved, and each client must still save one after the faults. It does not recompute the charge, so an overestimate that stays below 150 KiB would pass. `SimulationTest` and seed 13611 pass |

The system property with which tests shortened the wait of `member recover` is gone, since an operator could have set it. Tests use a package-private constructor.

## Two intermittent failures, not reproduced

Each test had failed once on a starved host, and its output was not kept. We pinned the test and its servers to CPUs that they shared with busy loops.

| Test | CPUs | Result |
|---|---|---|
| `ClusterCommandTest.removedServerDoesNotDegradeTheCluster` | Two, with three loops on one | 20 of 20 passed |
| The same | One, with six loops | 5 of 5 passed, in about 40 s each |
| `CommitShapesTest` | One, with three loops; with five | Both passed, in 361 s and 528 s |
| The first, with a random server paused for 3.5 s in every 4.5 s | Five, shared | 8 of 8 passed |

So a steady shortage of CPU time is not enough, and the causes remain unknown. Two leads: `member remove` refuses if a voter that stays does not serve for 3 s, and
the test does not repeat it; the test now prints that error. And the starved server of `CommitShapesTest` repeatedly could not confirm that it was current, so a longer
stall would exceed the test's timeouts of 60 s.
