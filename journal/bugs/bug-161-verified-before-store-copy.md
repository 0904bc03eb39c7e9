# Bug 161: a member was verified before its store copy

- **Found by:** an independent model-written test of the core.
- **Symptom:** Three disks failed in turn, each after `status` reported the previous server as verified. 210 of 215 commits were lost.
- **Cause:** Verification required only a log that matched up to the barrier, even one that began after the server's state.
- **Fix:** An unverified server that needs a store copy stays unverified until the copy is installed. `status` and the `verified`
  metric report no server as verified while it needs one.
- **Exceptions:** Two such servers still count toward quorums, although they show as rejoining. One whose marker proves its log has
  forgotten no vote, and may be needed to elect the primary from which it copies. After an election by every voter, the source may
  need a commit before it can apply enough of its log.
- **Cost:** A server with a gap in its log gives no vote for the duration of its copy, like one with an empty disk.
- **Test:** `RejoinTest.followerStaysUnverifiedUntilItHasCopiedTheStore`. 20,000 simulated runs from seed 4100000 had no violation.
