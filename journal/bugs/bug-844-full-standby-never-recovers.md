# Bug 844: a standby that its own history had filled never recovered

- **Found by:** a model's independent test of release 0.4.
- **Symptom:** A standby with a disk of 900 MiB applied 1.2 GiB of overwrites until it had no byte left. It still waited 45 s after `history trim`.
- **Cause:** The new horizon was a log entry behind the commits that it could not store. Only the primary's space shortened history, so two small
  standbys would have refused commits beside 25 hours of it.
- **Fix:** A follower pauses while a compaction still fits, takes the horizon from the primary, reclaims and continues. History also shortens for the
  voters that a majority needs. The [design](../full-disk-recovery.md) has the options.
- **Cost:** A follower stops at 128 MiB by default instead of at 0. Each entry costs apply a comparison with the sampled free space and an uncontended
  monitor, and no system call. `BarrierProposed` grows by a tagged field of 13 bytes.
- **Test:** `SmallDiskTest.everyMemberServesAgainAfterATrim`, `HorizonPolicyTest.onlyVotersThatAMajorityNeedsShortenHistory` and
  `SickMemberTest.followerWithPausedApplyVotesUntilItsFilesAreUsedAndThenCatchesUp`.
