# Bug 1261: the rules against overload kept slow servers in service

- **Found by:** a model's comparison of the manual with that of 0.4. No release had the bug.
- **Symptom, cause and fix:** [Overload control](../overload-control.md#health-checks) and the [faster restart](../restart-storm.md) had each added an exception that also covered real faults.

| The fault that was tolerated | Because | Now |
|---|---|---|
| A primary with a late link kept its role | It sent its clients 2 MiB a second, as almost any does | It hands over on trial, as in 0.4 |
| A primary that applied entries 1 to 3 s late kept its role | Its predecessor was a suspect, or no follower applied within 80 ms | It hands over at once, to any voter that has not been degraded during this lag |
| A standby with a late or lossy link, or a slow state machine, kept its clients | No majority was within 80 ms, as beside a heavy job | Only a late link is tolerated, and only while every majority has a link that is late too |
| A client left a paused server after 1.1 s instead of 0.5 | An outage had ended within 10 s | No exception |

- **Why two exceptions remain.** Both apply only where 0.4's manual promises nothing. "No voter is better" if each of them is slow or has just handed over, and a member is not "slow while a majority was not"
  if the majority's messages are 160 ms late too. The code of 0.4 missed the latter, because it timed no message behind more than 16 KiB.
- **Cost:** A saturated link can cause one election again, and an apply lag that follows the role two instead of one. After an outage, late pongs cause probes again; their suppression had shown no gain by itself. None of this was run on separate machines.
- **Tests:** `OverloadedLeaderTest`, and `RebalanceTest.pausedServerCausesAProbeRightAfterAnOutage`. They replace `leaderWhoseRepliesDelayItsLinksKeepsItsRole`, `applyLagThatFollowsTheRoleCostsOneElection`,
  `lateServerCausesNoProbeRightAfterAnOutage` and the delays of 120 and 700 ms in `slowerFollowerBehindACongestedLeaderKeepsItsClients`, which asserted this bug.
