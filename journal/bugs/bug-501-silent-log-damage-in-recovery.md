# Bug 501: a recovery in place did not mention the damage that shortened a log

**Found by** an independent model-written test on separate processes.

**Symptom.** The longest survivor's log was damaged after its checkpoint. The new cluster lacked 23 commits that this survivor had served, and the command
had only named the risk of commits "that no survivor had received".

**Fix.** The dry run and the result both say that the log is damaged, so the operator can look for another copy before the start. The commits after the damage
cannot be kept, since each builds on the one before.

**Test.** `SiteLossTest.twoSurvivorsAndAnEmptyServerCompleteAnInterruptedRecovery`.
