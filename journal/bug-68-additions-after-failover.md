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
of the sum, so the store cannot decide it. The table would have to be in the checkpoint, whose format 0.2 must read during a rolling upgrade.
