# Bug 134: a pending promotion stopped a cluster whose servers were all up

- **Found by:** the simulation, in 2 of 20,000 runs (seeds 12504980 and 12507801).
- **Symptom:** Two of four voters restarted unverified before the promotion of a fifth was committed. Nothing committed again.
- **Cause:** The fix of [bug 50](bug-50-incomplete-promotion.md) excluded the promoted voter from the commit, but not from the leader's quorum check or from
  elections. So the leader stayed, could not commit the entry that verifies the two, and no election by every voter took place.
- **Fix:** All three use `PendingPromotion`. The leader steps down after two checks without three of the old voters, and the others need every voter to elect.
- **Safety:** The fix only withholds votes and steps down. `models/membership.pml` already lets any candidate choose an election by every voter.
- **Cost:** While such a promotion is pending, an election needs three of the four old voters, as its commit does.
- **Test:** `MembershipRulesTest.pendingPromotionDoesNotKeepTwoRebootedVotersUnverified`.
