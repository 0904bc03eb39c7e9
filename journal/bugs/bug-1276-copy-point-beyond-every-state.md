# Bug 1276: a follower waited for a store copy at an index that no state could reach (partly open)

- **Found by:** simulation seed 239604477343183, one of 1,782 random ones, shortly after the fix of [bug 1275](bug-1275-large-repairs-end-peers.md).
- **Symptom:** A primary was elected, but nothing committed. Nothing was lost.
- **Cause:** The majority needed a follower that needed a store copy. The leader asked for a copy at its commit point, 104. That entry was the log's own, and a state has the index of its last command, 103.
  Only a later commit could have advanced it.
- **Fix:** Where the leader used its commit point, it now uses that of the last committed command.
- **Test:** `RejoinTest.neededFollowerCopiesTheStoreWhenTheLastCommittedEntryIsNoCommand`, which failed before, and passed with one more command.
- **What remains:** That seed still fails. Its leader had restarted, and apparently the only usable commit point in its segments' headers was 104. By reading, a commit that is half staged holds the exported state back
  in the same way. Both need a leader whose log is so short or damaged that no older header serves. Neither has a test.
- **Not done:** Advancing the state's position over the log's own entries. `member recover` compares the survivors' positions as those of their last commands, so that needs a review of the recovery.
