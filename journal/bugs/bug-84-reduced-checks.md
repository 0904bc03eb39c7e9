# Bug 84: checks had been reduced

**Found by** an independent model-written review of the history. A model that wrote none of these checks then compared each with its
earlier form. No earlier form showed a lost commit or a wrong answer; further seeds found [bug 103](bug-103-promoted-replica-counts-as-full.md).

| Check | In its earlier form | Now |
|---|---|---|
| 1,000 simulation seeds (f3781bd, a4f123a) | Passed, in 43 s with two threads. After bug 38's fix, seed 682 stalled with two sick members; bug 39's fix ended that | Restored. If a situation is still missing, further seeds run: `CHANGE_SUMMARY` occurred in only 6 of 1,000 |
| Slow disks from 10 ms (97a2b60) | 12 of 917 sick-minority runs failed, all in the two checks which that commit added: the server must lose its role and its clients. The product promises that only from 20 ms | Restored. Those two checks apply from 21 ms instead of 25, and the checks of progress to every disk |
| Faults of membership runs (3b36376) | With every fault kept, and `MOVE_SERVER` and `LOSE_DATA_AND_PARTITION` rebuilt from today's parts, 1,031 runs passed | Restored in half of the membership runs. The other half keeps the aimed faults, and is larger than all of them were with 400 seeds |
| `RebalanceTest`, 3 s (6fbb020) | Fails, also at 3.5 s. By design: one measurement moved clients between equally near servers, so the documented rule takes two | 4 s of the test's clock instead of 6 |
| `CatchUpTest` (6d233b5) | 5 of 6 cases fail, because they count the messages of a replaced policy: one reply a slice, and a fan-out that could wait five times its limit | Kept. It measures the slice itself, and fails if slices never grow, always have the maximum, or the maximum doubles. It also bounds each invalidation's delay, which the earlier form did not |
| The standalone marker (74980ab) | The relaxed check was bug 10 | Restored by that fix; `LastRecordTest` and `DivergedHistoryTest` expect the refusal. Torture and the simulation clear the marker before their rollback, and check clients as before |

8,000 seeds of the restored simulation passed, with the fixes of bugs 39 and 103.

## The tests that 14ec3bf removed

Most cannot run, because a standalone server no longer grows by `member add`, which `MembershipRulesTest` checks.

| What they checked | Now |
|---|---|
| A diverged server stops at its first contact, and again at the next | `DivergedHistoryTest`, `DivergedMemberTest`. The gap had hidden bug 16 |
| A rolled-back or emptied single server does not lead while it has its marker | `DivergedHistoryTest` |
| `inspect` and `export` read a diverged server's commit after `member recover` | Restored in `DivergedMemberTest` |
| `changes` lists that commit | Fails with a clear refusal: since 0.2.0, a recovered cluster has no history. The test expects the refusal |
| A new client with several addresses refuses a single server | `ClusterTallyTest` |
| Such a client accepts it if the addresses are aliases | Fails with a clear refusal, which 0.2.0 documents as an upgrade step. Not restored |
| Barriers omit the nonces of 0.1 servers | `PeerNetworkTest` checks that such a server is refused |

## The mistakes of bugs 81 and 82 in other tests

Reading the tests, and running them with 40 or 60 ms added to one member's log writes, showed these:

| Test | Mistake | Failed with the delay |
|---|---|---|
| `ReplicatedLogContract.addsPromotesAndRemovesMembers` | Promoted before the leader knew every voter to be current | Yes |
| Three more of its tests | Stopped a server before the others were verified | No |
| `RejoinTest.followerCatchesUpAndThenCounts`, `leaderWithDamagedOldEntryOrdersStoreCopy` | Damaged an entry that was applied but not yet written | The first |
| `RejoinTest.followerWithIntactLogReplacesItsLostStore` | Took a fixed number of commits to overwrite the log | Yes |
| `DivergedMemberTest` | Took 5 s to purge the log | No |

Each now waits for the leader's view or for the files.

**Cost.** The simulation's test runs 2.5 times as many seeds.
