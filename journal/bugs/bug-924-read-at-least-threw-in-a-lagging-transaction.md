# Bug 924: `readAtLeast` threw inside a transaction whose snapshot lagged

- **Found by:** a model's independent test.
- **Symptom:** Inside `@Transactional`, `readAtLeast` threw `IllegalStateException` only if the TID was another web server's recent commit. The message named `runAtLeast`, which Spring lacks.
- **Cause:** A read inside a `run` joins its transaction, whose snapshot was chosen before the TID was known.
- **Fix:** The client catches up with every saved commit, and `run` repeats its body once.
- **Failed try (1304):** The first version only threw. With `noRollbackFor = IllegalStateException.class`, a model's test saved half of a method. The transaction is now doomed too.
- **Rejected:** Repeating until `retryTimeout`. A body that saves the TID itself, as with `REQUIRES_NEW`, would commit thousands of times. With the latest snapshot, a second lag proves that the commit was saved during the call, so it still throws. Such a body now runs twice before it does.
- **Cost:** One round trip and one attempt, only where the call failed before.
- **Tests:** `OptimisticLockingTest.readAtLeastRepeatsARunWhoseSnapshotLags` and `readAtLeastRefusesAnOlderOuterSnapshot`; `TidemarkAutoConfigurationTest.aLaggingSnapshotRepeatsTheMethodWhateverItsRollbackRules`.
