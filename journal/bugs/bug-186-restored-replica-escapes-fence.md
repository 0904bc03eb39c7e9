# Bug 186: a machine that was restored to before its promotion escaped the fence

- **Found by:** an independent model-written test, which restored a read replica's disk and marker after its promotion.
- **Symptom:** After `member replace`, and a `member add` while one voter was down, the restored machine elected a primary with 10 of 15 saved objects.
- **Cause:** After any membership change that is newer than the unanimous index, a receiver checked that index only if its own log
  made it a voter. That log was the rolled-back one.
- **Fix:** A candidate with an odd number of voters exempts none of them. With an even number the exemption stays: two majorities of
  those voters share a second voter, which has the commits.
- **Cost:** An intact new fifth or seventh voter that lacks both its promotion and the unanimous entry is unverified after it grants a vote,
  until it has caught up. The other voters tolerate as many failures as before the promotion. No format changes.
- **Rejected, by reading:** Without any exemption, the primary's failure during a promotion to four voters could stop the cluster. An exact
  exemption needs the index of each promotion, which neither the commit point nor the marker stores.
- **Remains part of [bug 59](bug-59-restored-memory.md), by reading:** With an even number of voters in the candidate's log, the exemption
  can lose commits if two machines are restored to before their promotions, or if the candidate has also missed a voter's removal.
- **Test:** `DiskFenceTest.machineThatIsRestoredToBeforeItsPromotionIsFenced`.
