# Bug 68: additions to a counter conflicted after a failover

**Found by** an independent model-written test of counters, in which the primary changed between an addition's snapshot and its commit.

**Cause.** A new primary has no memory of keys, and compares the leaf's TID. That does not tell an addition from a put or a
clear, with which an addition must conflict.

**Fix.** Every server records in `RecentOverwrites` the last write of each map that was more than additions, a handover included.
An addition needs no leaf check if its map has had none since the snapshot.

**Cost.** Up to 800 KiB of heap, and one table update for each such write.

**Test.** `CommitAdmissionTest.additionsDoNotConflictAcrossAFailover`, `additionConflictsWithAPutOrAClearAcrossAFailover` and `RecentOverwritesTest`.

**Still open.** The table starts at the checkpoint from which the server started, and holds 16,384 maps. An older snapshot still gets the
leaf check (`additionsDoNotConflictAcrossARestartOfThePrimary`). A whole version of a leaf is the same after an addition and after a put
of the sum, so the store cannot decide it.

**Attempt: the table in the checkpoint.** Release 0.2 ignores trailing bytes there, so the format allows it. With
`experiments/overwrites-in-checkpoint/changes.patch` on 00457db9, that test and the state machine's tests pass; nothing else was run. It was not kept:

- The published state, which is otherwise immutable, refers to the live table. A checkpoint can then hold overwrites after its position,
  and every replay, restore and recovery must keep or reset the table correctly. A mistake there would miss a conflict, whereas the bug costs one retry.
- Each checkpoint and its mirror grow by up to 256 KiB, and the limit of 16,384 maps remains.

**Three sound rules, none built.** The bug costs one retry after a restart, and each of them costs more:

- Let an addition follow any earlier write, as FoundationDB's atomic operations do. That is serializable, and deletes `RecentOverwrites`. But it weakens M1: an
  addition would no longer conflict with a concurrent `clear` or put.
- A flag in the root that the map has had only additions. It misses every existing counter, so the table would stay beside it.
- Search the change log between the snapshot and the floor, as a delete does for references. That is exact for every kind of write, and replaces both the table
  and the comparison of leaves. It needs each commit's written keys in the change log, and is the one to build once those are there.
