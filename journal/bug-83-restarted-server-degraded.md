# Bug 83: a restarted server was degraded for its backlog

- **Found by** an independent model-written test that repeated `ScenarioCommandsTest.clientsReturnToTheServerThatRestartedLast` on a busy host: 8 failures in 41 runs.
- **Cause.** `Handover.recordSymptoms` counted the replay after a restart as slowness, so clients avoided the server for 10 s.
- **Fix.** A follower is judged only once it has applied what was committed when it connected, and two more checks have passed.
- **Test.** `SickMemberTest.restartedFollowerIsDegradedOnlyForEntriesAfterItsBacklog`.
- **Cost.** A follower that is slow from its start is degraded about 0.8 s later, after its backlog.
- **Independent check.** That test fails without `checkBacklog`, and also if no follower is ever judged. The scenario test alone is no guard:
  without the fix it passed 30 of 30 runs.
