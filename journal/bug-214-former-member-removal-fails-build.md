# Bug 214: the removal of former members failed `buildIndex` of a complete index

**Found by** an independent model-written test of typed objects.

**Symptom.** With a former member, `buildIndex` threw if any leaf of the map of members was damaged, or if the code lacked another index. Version 0.2 returned. Within 4,096 objects of a damaged leaf, the entries stayed.

**Cause.** The fix of bug 160 scanned the whole map of members, and needed every declaration. Near a damaged leaf, only headers identify members, and a former member has none.

**Fix.** Deleted members are removed by key. Code that lacks an index leaves the removal to another process. `EntryRepair` finds the remaining entries from the index.

**Cost.** None beyond that of [bug 160](bug-160-damaged-member-keeps-entries.md).

**Tests.** `DamagedMemberVerificationTest.entriesOfDeletedMembersAreRemovedDespiteADamagedLeaf` and `FormerMembersTest.buildOfACompleteIndexNeedsNoOtherDeclaration`.
