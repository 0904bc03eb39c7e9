# Bug 63: one damaged change log file hid a commit's outcome

**Found by** an independent model-written test of the documented limits: `resolveCommit` answered "unknown" although two servers had the record.

**Cause.** The primary searched only its own change log, which discards a damaged file and all older ones.

**Fix.** `PeerBackedChangeLog` then asks each peer. A peer answers only once it has applied the primary's last TID. The commit ID is
fenced by then, so "not saved" is final too.

**Cost.** The new command `history.outcome`, which a server of 0.2 refuses. A query for an expired outcome asks every peer, and waits 6 s for a silent one.

**Test.** `DamagedChangeLogTest`.
