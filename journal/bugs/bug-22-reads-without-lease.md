# Bug 22: some reads skipped the lease check

- **Found by** independent model-written tests of the client and of the known limits.
- **Symptom.** A disconnected client's cursor returned the rest of its leaf. After a suspend of the machine, an open transaction read until the next tick. The values were those of the snapshot.
- **Cause.** Cursors checked the lease only for a new node, and only `begin` compared the wall clock with the monotonic one.
- **Fix.** Every map cursor checks before each entry, and the comparison is part of the one lease check, `Session.findLeasedGeneration`. An interrupt during a wait for the lease now ends the transaction, as documented.
- **Cost.** Each cache hit reads the wall clock, and each of a cursor's entries reads both clocks.
- **Tests.** `MapAccessTest.cursorChecksTheLeaseInsideALeaf`, `LeaseTest.openTransactionReadsNothingBetweenASuspendAndTheNextTick`.
