# Bug 502: a restore to a lost commit reported success

**Found by** an independent model-written test on separate processes.

**Symptom.** After a recovery in place, `restore --to` with the TID of a lost commit, from a backup of the new cluster, printed "Restored through" that TID.
The result ended at the fork, without the commit.

**Cause.** Every other successor starts without history, so its backups never covered an abandoned TID. A number that is no commit's TID passes as a time in microseconds.

**Fix.** The restore refuses a TID between an ancestor's last shared TID and its successor's start, and names both. A time in that period still gives the state at the fork.

**Test.** `SiteLossTest.partialRecoveryRetiresNobodyAndOneSurvivorBecomesStandalone`.
