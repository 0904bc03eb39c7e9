# Bug 39: a sick primary kept its role, or a slow voter prevented the election

**Found by** independent model-written tests of replication, and by the simulation. Each showed as a cluster that commits nothing.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| The client port of a second primary is blocked within a minute | Its exemption from handovers renewed itself | That symptom renews nothing, and a port that has worked for 6 s gets no exemption | `SickMemberTest.successorWhosePortFailsLater…` |
| The primary receives no large packet | Standbys reconnected, and small barriers passed until the next commit | After a timeout, 9,000 bytes of padding precede the probe, so the standby stays not current | `LargePacketLossTest` |
| A needed voter takes 850 ms for each write | A vote takes two writes, and both the backoff and the silence timeout ended at 1.6 s. A slow candidate also granted the other's pre-vote | The backoff ends at 12.8 s, the silence timeout follows it, and a candidate grants no pre-vote for its own term | `SickMemberTest.electionCompletes…` |
| Two of five servers have bad links (seeds 8005101, 8091852) | The successor was the other sick server, and nothing is appended while a transfer makes any progress | Successors are ranked by backlog and delay; following the commit index earns no time; a primary with bad links resigns after 0.8 s; a degraded server stands later | `SimulationTest.sickMinorityStopsNoCommits` |
| A standby's disk is slow, and the primary's slightly so (seed 9007291); its clients stayed | The standby was compared only with the primary | It is also compared with a majority of the voters | The same |

Any change of the messages moves the seeds. 8005101 fails on 0.2.0, and passes on 0.2.0 with only the new handover rules.
8091852 failed shortly before this fix.

**Two blocked client ports of five** left a client without a lease for 8 s (seed 8040913). The handovers take up to 6 s, and the
client's timeouts at silent servers doubled meanwhile. A client whose handshake has been silent for 1.1 s now probes the other
servers, and moves to the first that welcomes it (`DegradedServerTest.grownTimeoutAtASilentServerDoesNotDelayAServerThatWelcomes`).
With one sickness forced to a blocked port, and the second in half of the runs, 10 of 3,565 runs failed before and 1 of 6,000 after.
In that one every client had a lease after 6.3 s, but neither of the two workers, which pause for up to 4 s, sent a vote before 8 s.
Its seed was not recorded. At c766ea1d, 30,000 such runs from seed 8000000 had no violation, nor had 15,000 from seed 9000000 with
five servers and both ports always blocked. The handovers were not made faster, so such a run may still exist.

**Failed attempt.** After a timeout, the client tried the responsive servers again before the next silent one. That seed then failed for
another client, and so did two others of 21,830.

**Rejected.** Counting a standby's timeouts as the symptom needs commits through a majority of the standbys at once. With the padding,
the first standby stops serving, and its clients take their commits to the next.

**Cost.** Client ports that are blocked everywhere cause an election a minute. A long series of undecided elections waits up to 19 s
for the next. A resignation drops uncommitted entries. The election with the slow voter still takes about 20 s.
