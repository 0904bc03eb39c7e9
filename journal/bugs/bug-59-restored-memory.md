# Bug 59: a machine that is restored with its memory passes as verified (partly fixed)

- **Found by:** an independent model-written test, which restored a disk together with its marker.
- **Symptom:** A and B acknowledge a commit while C is down. B returns to an earlier snapshot, A stops, and B and C elect a primary without the commit.
- **Cause:** The marker that detects a rollback is rolled back too.
- **Partial fix:** The other voters are witnesses of what happened before they stopped. The leader sends with each append the last
  committed index that every voter has acknowledged. A follower keeps it in its marker, and repeats it in its vote requests unless the membership
  has changed since. A verified voter whose log ends before that index was rolled back, and becomes unverified (`DiskFence`). That covers
  a snapshot if every voter acknowledged a later entry before the outage of C, and C stayed for another heartbeat.
- **Why it is sound:** Becoming unverified is the `REBOOTS` step of `models/rejoin.pml`, which is safe with two of them and a loss (13.8 million states).
  The model has no rollback of a marker, so it does not check the detection. An intact voter never loses a committed entry: with the check turned
  into an error, 7,000 simulated runs with faults and membership changes raised none.
- **Cost:** 8 bytes in each append and vote request, which 0.2 ignores and does not send, and one more write to the marker for each advance.
- **Five voters had two more escapes.** The candidate might not know the index, although the third voter of its majority did. And it withheld the
  index after any membership change, such as a read replica added while a voter was down. Now a granted pre-vote carries the voter's index, which
  the candidate repeats in its vote requests. After a change it sends the index with a flag, and a receiver checks it if its own log makes it a voter. [Bug 186](bug-186-restored-replica-escapes-fence.md) narrowed that flag.
  That costs 8 bytes in a vote reply and one in a request. With the check turned into an error, 10,000 simulated runs raised none.
  The tests are `restoredMachineIsFencedByAnIndexThatOnlyAnotherVoterKnows` and `restoredMachineIsFencedAfterAReadReplicaWasAddedWithoutAVoter` in `DiskFenceTest`.
- **Not covered, by reading:** the check compares indexes and not terms, so uncommitted entries in the snapshot hide as many later ones.
- **No complete fix exists** if the snapshot is from the outage of C, or from an idle period that lasted until it. Take a second execution, in which B only pauses at the snapshot, and A stops before any commit. B and C have the
  same disks, memory and messages in both. In the second they are a healthy majority and must elect a primary, so they do in the first.
- **Narrowed by time.** Only an input from outside the snapshot separates the two. A clock jump was first rejected, since a pause causes one too, and
  a clock step then stops commits while a third machine is down. [Bug 51](bug-51-second-cluster.md#expiring-markers) accepts that cost for 60 s and more, so an older
  snapshot is unverified once its wall clock is correct. A hypervisor's generation ID would cover the rest, but Linux does not reliably show it to programs.
- **Test:** `DiskFenceTest.machineThatIsRestoredWithItsMarkerIsFencedByAnEntryThatItAcknowledged`. `MarkerExpiryTest` has
  `serverThatIsRestoredWithAnExpiredMarkerElectsNobody`, and `serverThatIsRestoredWithAnUnexpiredMarkerCountsAsIntact` for the remainder.
