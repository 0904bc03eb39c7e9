# Bug 68: additions to a counter conflicted after a failover

**Found by** an independent model-written test of counters, in which the primary changed between an addition's snapshot and its commit.

**Cause.** A new primary has no memory of keys, and compares the leaf's TID. That does not tell an addition from a put or a
clear, with which an addition must conflict.

**Fix.** If an addition's leaf is newer than its snapshot, and the memory of keys does not reach back that far, the primary searches the
change log for a commit that overwrote the key. Each [commit record](../commit-record.md) lists the written keys and marks the additions.

**Cost.** Such a vote reads the change log from its snapshot to the leaf's TID, off the commit thread. After a failover that is a few seconds of commits.

**Test.** `CommitAdmissionTest.additionsDoNotConflictAcrossAFailover`, `additionsDoNotConflictAcrossARestartOfThePrimary` and
`additionConflictsWithAPutOrAClearAcrossAFailover`. The scripted restart used to discard the change log, which a real one keeps.

**First fix: a table of overwrites.** Every server recorded the last write of each map that was more than additions, in up to 800 KiB. The table
started at the server's checkpoint and held 16,384 maps, so the conflict remained after a restart. The store cannot decide it: a leaf is the same after
an addition and after a put of the sum.

**Attempt: the table in the checkpoint.** `experiments/overwrites-in-checkpoint/changes.patch` on 00457db9 passed the test. It was not kept:

- The published state, which is otherwise immutable, referred to the live table. Every replay, restore and recovery had to keep or reset it
  correctly. A mistake there would miss a conflict, whereas the bug cost one retry.
- Each checkpoint and its mirror grew by up to 256 KiB, and the limit of 16,384 maps remained.

**Other sound rules, not built.**

- Let an addition follow any earlier write, as FoundationDB's atomic operations do. That weakens M1: it would no longer conflict with a concurrent `clear` or put.
- A flag in the root that the map has had only additions. It misses every existing counter.
- Search the change log for every kind of write, instead of comparing leaves. Records omit the keys of indexes, so the comparison would have to stay.

