# Bug 81: a test assumed that a purged segment was gone

- **Found by** a failed build. An independent model-written test then saw 55 failures in 452 runs on a busy host.
- **Cause.** `SickMemberTest.electedServerThatNeedsACopyNeverActsAsThePrimary` observed the purge in memory. A purged segment stays on disk
  until it is reused, so the restarted member often found its whole log and needed no copy.
- **Fix.** The test waits until no file holds the first entry. It also asserts that the restarted log begins later, and that a copy is installed.
- **Cost.** None; the product is unchanged.
- **Independent check.** With the product's safeguard removed from `RaftDriver.reportLeader`, the test fails: the member "is the primary
  while it needs a copy". It still passes without `Handover`'s rule for such a leader, so it does not check that rule.
- **Repetition.** It passed 50 of 50 runs on a busy host.
