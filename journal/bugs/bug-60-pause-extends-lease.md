# Bug 60: a pause of all clocks extends a client's lease (open)

**Found by** an independent model-written test of the known limits. After a pause of 6 s that stopped both of the client's clocks, and behind a
silent link, a new transaction read a value that had been overwritten 6 s before.

**No local fix exists.** Compare that run with one that has no pause and no commit. The client reads the same clock values and has received the same bytes, so
`begin()` acts alike in both. In the second run it must answer without a round trip, and so it does in the first. `beginLatest()` takes the round trip and is correct in both.

**Partial fixes.** The sound ones exist: a wall clock that has kept running, or that the hypervisor sets after the pause, ends the lease. Without
that, the lease's remainder, at most 2.7 s by default, bounds how long the client answers after the pause. A shorter lease only narrows that
window. Reading the socket before each `begin()` finds nothing behind a silent link.

**Test.** `LeaseTest.pauseOfAllClocksLeavesOnlyTheDefaultSnapshotStale`. Since 0.4 this is a limit of the failure model.
