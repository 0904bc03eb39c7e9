# Bug 1200: one partitioned voter revived a cluster that `member recover` had replaced

- **Found by:** a model's independent test with server processes, on bc565ad8. No release has the bug.
- **Symptom:** Of three voters, W ran behind a partition, R was down, and `member recover` ran on S. R then started beside W. They elected a primary and acknowledged a
  commit, which was lost when the recovered cluster retired them. On release 0.4 they elect nobody.
- **Cause:** The fix of [bug 716](bug-716-pause-beside-dead-voter.md) took any verified voter as a witness that no recovery had run. A voter stays verified while it is cut off.
  The model missed it because its recovery stopped every server.
- **Fix:** An expired marker counts once *every* other voter has answered a fresh nonce, and one of them is verified. A survivor never runs again, so it never answers.
  The 2 s for which the search is preferred to a primary now start at that primary's first message, since the search needs more connections.

## The two runs

| Time | Bug 716: must commit | Bug 1200: must not commit |
|---|---|---|
| 0 s | S dies | S stops |
| 1 s | R is paused | R is paused, and `member recover` starts on S. It cannot reach W |
| 61 s | | The recovery ends. W cannot reach its result |
| 63 s | R resumes and reaches W | R resumes and reaches W |

W and R have the same disks, clocks and messages in both. The command has the same inputs as after the destruction of W and R, when it must succeed. So no rule serves both runs.
A confirmed commit and the promise of 0.4 go before availability, and bug 716 is open again.

| Option | Verdict |
|---|---|
| Keep the single witness, and correct the manual | Loses a confirmed commit in a run that 0.4 survives |
| A longer recovery, with a witness valid for that long | Passes a pause of 62 s, but only moves the limit, and lengthens every recovery's outage. The command of 0.4 still takes 60 s |
| A refused connection shows that S is merely dead | A firewall can refuse too, and the command may run on another machine |
| The witness vouches for voters that ran in the last 60 s, since their recovery cannot have ended | Safe, and the most that any rule can add. It helps only if S fails in the last minute of R's absence, so not in the run above. It needs periodic probes between standbys, since a received message may be old. Not built |
| Remove the witness | A long pause beside a voter that is copying or cannot acknowledge would stop the cluster again |
| Every other voter answers | Chosen. It verifies in a subset of the former rule's cases |

## Model

`models/rejoin.pml` now lets a minority run throughout the recovery (`PARTITIONED`), and asserts that no more servers than those are verified afterwards. Searches have three
candidacies, two entries and, with a recovery, two terms, unless stated.

| Voters | Faults | Rule | Result |
|---|---|---|---|
| 3 | Recovery beside 1 partitioned, 2 pauses | A single witness | Violated after 25 states |
| 3 | The same | Whole | Safe, 1.3 million |
| 4 | The same | Whole | Safe, 8.5 million |
| 5 | Recovery beside 2 partitioned, 1 pause; two candidacies, one entry | Whole | Safe, 3.0 million. With two entries, it was stopped after 400 s |
| 3 | Recovery beside 1 partitioned, 2 pauses, 1 deposit | Whole | Violated after 5,765: bug 1280 below |
| 3, 4, 5 | Recovery, 2 pauses; two candidacies with five | Whole | Safe, 553,548, 4.2 million and 7.2 million |
| 3 | Recovery, 2 pauses, 1 deposit | Whole | Safe, 22.4 million |
| 3 | 1 pause, and 1 loss or 1 move | Whole | Safe, 13.0 and 22.6 million |

The model does not need the verified witness beside the other replies, because its membership is fixed. The code keeps it for a server whose membership is outdated.

## Cost and remainder

- **Bug 716.** Beside a dead, paused or partitioned voter, a crash or pause of 60 s in the remaining majority stops commits, as in 0.4. So it does beside a voter whose
  hung disk has blocked its Raft thread. An empty server at the dead voter's address ends that without loss. Where the others are a majority, the server rejoins 2 s later than in 0.4.
- **[Bug 1280](bug-1280-deposit-outlasts-recovery.md),** also in 0.4. If R shut down cleanly after S had failed, W returns its deposit after the recovery. Those inputs equal a clean reboot beside a dead voter,
  which 0.4 promises to survive for any time, so that stays. The manual now names it.

## Tests

`MarkerExpiryTest.voterThatRanThroughoutARecoveryVerifiesNoExpiredMarker` and `replyOfAnUnverifiedVoterDoesNotOutlastAnotherPause` fail with a single witness. The original script passes.
Two tests of that class are expected to fail, for bugs 716 and 1280. `HealthyMajorityTest` demanded the run of bug 716; beside a silent voter its crashes and pauses now last 55 to 58 s.
Three tests of `MarkerExpiryTest` have a stalled third voter instead of a dead one, without which they could not reach the witness.
