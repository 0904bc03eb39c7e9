# Bug 150: a completed promotion was pending again after a crash

- **Found by** an independent model-written test of membership changes. No release has the bug.
- **Symptom.** All five servers were killed just after `member promote` had reported success. The promoted voter and two others restarted, and elected nobody.
- **Cause.** The fix of [bug 134](bug-134-promotion-blocks-verification.md) excludes the promoted voter until a server's own commit point covers the promotion.
  That point becomes durable only with the next record.
- **Fix.** If a change ends with an odd number of voters above three, the primary appends an empty barrier after the commit. The change is
  complete once every voter holds that barrier. A later completion is safe: `models/membership.pml` lets any acknowledgment be late.
- **Cost.** One more log entry and round trip for such a change.
- **Test.** `MembershipRulesTest.promotedVoterCountsAfterARestartThatFollowsItsPromotionAtOnce`.
