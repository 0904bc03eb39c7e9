# Bug 83: a restarted server was degraded for its backlog

- **Found by** an independent model-written test that repeated `ScenarioCommandsTest.clientsReturnToTheServerThatRestartedLast` on a busy host: 8 failures in 41 runs.
- **Cause.** `Handover.recordSymptoms` counted the replay after a restart as slowness, so clients avoided the server for 10 s.
- **Fix.** A follower is judged only once it has applied what was committed when it connected, and two more checks have passed.
- **Test.** `SickMemberTest.restartedFollowerIsDegradedOnlyForEntriesAfterItsBacklog`.
- **Cost.** A follower that is slow from its start is degraded about 0.8 s later, after its backlog.
- **Independent check.** That test fails without `checkBacklog`, and also if no follower is ever judged. The scenario test alone is no guard:
  without the fix it passed 30 of 30 runs.
- **A deterministic scenario.** `ScenarioCommandsTest.restartedServerIsNotDegradedForItsBacklog` restarts a server process whose backlog is a store
  copy of at least 4 s. Without the fix it failed 7 of 7 runs.
- **Repetition.** Each of the three tests passed 50 of 50 runs on a busy host. Thirteen runs of the rolling restart at once, at a load average of up to
  700 on 32 cores, were stopped after seven minutes: each still waited for its open-loop load, with 3,400 transactions in the one that was inspected.
