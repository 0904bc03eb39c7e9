# Bug 111: a store copy spreads damaged history (open)

**Found by** an independent model-written test of store copies. One bit flipped in a superseded record or a change file of the primary,
and both standbys got empty disks in turn. The version was then unreadable on all three servers, or `resolveCommit` answered "unknown".

**Cause.** `CopyVerifier` repairs only current records. It ignores `Report.intactTid`, and reads no change record.

**No fix was attempted.** The copy could repair each damaged superseded record from a peer, or prefer a source with intact history.

**Test.** `DamagedCopyTest.repairsSupersededRecordOfCopy`, an expected failure.
