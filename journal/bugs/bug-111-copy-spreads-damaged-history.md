# Bug 111: a store copy spread damaged history

**Found by** an independent model-written test of store copies. One bit flipped in a superseded record or a change file of the primary,
and both standbys got empty disks in turn. The version was then unreadable on all three servers, or `resolveCommit` answered "unknown".
The copy also kept a damaged current record if the peer that had it was silent for 10 s.

**Cause.** `CopyVerifier` repaired only current records, read no change record, and took a timeout for an answer.

**Fix.** It also finds unreadable versions above the horizon (`HistoryVerifier`) and damaged or missing change files. Such a copy is rejected,
and the next member is copied. If all have lost history, the one with the longest intact history is kept. A copy keeps any damage only
after a quorum has answered (`CopyPeers.hasQuorum`): it waits for a silent voter as long as nothing could commit without one.

**Rejected.** `Report.intactTid` counts every damaged segment, also one whose bad record no snapshot needs. A superseded record cannot be
replaced in place, since each server has its own addresses, patches and compression. Waiting for every member would block the replacement of a dead one.

**Limit.** Histories are not merged. If every source that answers has lost some history, the copy has the damage of one of them.

**Cost.** The receiver reads the change files, and the store a second time if a segment is damaged. Damaged history costs a whole copy
from each source that is tried. A source below `minimumIndex` now refuses with `OVERLOADED`, so that it differs from a silent one.

**Tests.** `DamagedCopyTest.repairsSupersededRecordOfCopy` and `copiesStandbyIfChangeFileOfPrimaryIsDamaged`, `CopySourceSelectorTest`,
`StoreVerifierTest`, `PeerRepairTest.copyKeepsDamagedRecordOnlyIfQuorumLacksIt`, `FileChangeLogTest.exportReportsDamagedFileAndFileMissingAboveHorizon`.
