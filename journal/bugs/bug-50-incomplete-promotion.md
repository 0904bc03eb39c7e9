# Bug 50: two lost disks of five lost a commit during a promotion

- **Found by:** an independent model-written test of the documented limits.
- **Symptom:** Two of four voters stalled on the entry that promoted a fifth. The other three acknowledged a commit, and the two old
  voters among them lost their disks. The four old voters then elected a primary without that commit.
- **Cause:** Three of five voters may include only two of the old four, and an election by every voter asks only the voters that its candidate knows.
- **Fix:** If a promotion makes the number of voters odd, the promoted voter does not count toward its commit (`Leadership.reportMatch`).
  A majority of the old voters then holds the entry, and one that keeps its disk refuses every candidate without it. Later commits need no such rule.
- **Cost:** Until a primary knows that the promotion of a fifth voter is committed, commits need three of the four old voters.
- **Tests:** `MembershipRulesTest.promotionDoesNotCommitOnTwoOfFourOldVoters`, and `models/membership.pml` with and without `NO_OLD_MAJORITY`.

The model now tolerates two lost disks as soon as the fifth voter's promotion is committed. That also needs the existing rule that every
voter holds the last change before the next starts: `UNCHECKED_VOTERS`, which is safe under the former assumption, now shows a violation.
