# Bug 1276: a follower waited for a store copy at an index that no state could reach (partly open)

- **Found by:** a model's run of simulation seed 239604477343183, one of 1,782 random ones, shortly after the fix of [bug 1275](bug-1275-large-repairs-end-peers.md).
- **Symptom:** A primary was elected, but nothing committed. Nothing was lost.
- **Cause:** The majority needed a follower that needed a store copy. The leader asked for a copy at its commit point, 104. That entry was the log's own, and a state has the index of its last command, 103.
  Only a later commit could have advanced it.
- **Fix:** Where the leader used its commit point, it now uses that of the last committed command.
- **Cost:** A start may derive one more copy point from the oldest segment. Not timed.
- **Test:** `RejoinTest.neededFollowerCopiesTheStoreWhenTheLastCommittedEntryIsNoCommand`, which failed before, and passed with one more command.
- **Second cause:** The seed still failed. Damage had removed the leader's oldest segment. Its log began after 84, in a segment whose header has the point 83, and the next header had 104.
- **Second fix:** If no header has a usable point at or below the checkpoint, the start derives one from the oldest header, as it does to skip damage. The leader offers that point. The seed passes, and
  `DurableLogTest.copyPointPrecedesTheStateAfterTheOldestSegmentIsLost` fails without it.
- **What remains:** The derivation needs a record of the checkpoint's entry, and no barrier, membership or restart between the oldest header's point and that record. Otherwise the members and nonces there are unknown.
  `copyPointPrecedesTheStateAfterASegmentWithABarrierIsLost` is expected to fail. By reading, a damaged entry after the exported state still stalls a needed follower too; it has no test.
- **Not done:** Advancing the state's position over the log's own entries. `member recover` compares the survivors' positions as those of their last commands, so that needs a review of the recovery.
  Letting the follower take the log before its state would cover every case, but it would acknowledge commits whose base only the leader has.
