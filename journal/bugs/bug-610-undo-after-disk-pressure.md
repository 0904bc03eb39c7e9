# Bug 610: the simulation expected an undo to outlast a full disk

**Found by** simulation seed 4112137 at commit 10866438: `Snapshot 1000363681 is below the horizon 1000363682`, with the default retention of 25 h.

**Trace.** The only server's disk was full for most of the time from 0.5 s to 17 s. At 17.8 s a client undid a commit of 0.36 s, and read the snapshot before it. An undo always reads at its
commit's TID minus one, so the difference of one is no rounding error: the horizon had reached that commit.

**Cause.** The oracle was wrong. Under disk pressure the history shortens to 10 s, open snapshots excepted, as the manual says under `history.retention`. No snapshot was open below that commit, and
the blocking client reports such an undo as `UndoRefusedException`. Other simulated reads go back at most 5 s, so only an undo can meet this.

**Fix.** The oracle accepts the refusal only for an undo's read of the past, in a scenario that fills disks, and if a later commit is over 10 s old.

**Test.** `SimulationTest.undoMayFailAfterAFullDiskHasShortenedTheHistory`.
