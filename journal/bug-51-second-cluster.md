# Bug 51: removed or superseded servers formed a second cluster

- **Found by:** an independent model-written test of the documented limits.
- **Symptom:** Three servers were replaced, the first while it was down. The other two were emptied, and all three started again.
  They elected the first, and acknowledged commits under the real cluster's ID.
- **Cause:** An election by every voter counted any number of empty disks, although only those disks had recorded the removals.
- **Fix:** A vote reply states whether the voter's log is empty, and such an election needs a majority of voters that have a log.
- **Cost:** A cluster that has really lost half of its disks or more needs `member recover`; it used to continue, possibly without
  saved commits. The reply has one more byte, which 0.2 ignores and does not send, so the rule needs upgraded servers.
- **Test:** `MembershipRulesTest.oneOldAndTwoEmptyDisksElectNobody`.

**Open.** A former majority that starts after `member recover` still serves (`SupersededServersTest`). Its disks are exactly those of a
cluster with one server down, which must serve, so no rule helps while it cannot reach the successor. It could retire at its
first contact with the successor; that is not implemented.
