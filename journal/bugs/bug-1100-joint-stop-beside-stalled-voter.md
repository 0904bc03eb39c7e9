# Bug 1100: after a stop of the whole cluster, a majority could wait for the third server

- **Found by:** an intermittent failure of a model-written test.
- **Symptom:** `restartedServerIsNotDegradedForItsBacklog` failed once on a host with much steal time: two of three servers did not serve
  for two minutes after a joint, clean stop. Its servers keep no log, so the cause below is inferred. The test of this entry shows the same
  symptom from that cause.
- **Cause:** Since the fix of bug 740, a voter that merely lags counts as stalled. If its own signal came a moment later, the first server
  to stop deposited its marker with the third, and then needed that one.
- **Fix:** A deposit that only a stalled voter causes waits as long as one beside a silent voter. In a joint stop, that voter's notice
  arrives meanwhile, and no deposit is made.
- **Cost:** A shutdown beside a stalled voter takes five election timeouts longer.
- **Test:** `MarkerDepositTest.majorityElectsAfterAJointStopThatReachedAStalledVoterLate`.
