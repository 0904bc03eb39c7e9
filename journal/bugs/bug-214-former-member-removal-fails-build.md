# Bug 214: the removal of former members failed `buildIndex` of a complete index

**Superseded in 0.4** by [stored definitions](../stored-index-definitions.md) and [protected objects](../protected-objects.md): old indexes are rebuilt, and the checks below are deleted.

**Found by** an independent model-written test of typed objects.

**Symptom.** With a former member, `buildIndex` threw if any leaf of the map of members was damaged, or if the code lacked another index. Version 0.2 returned. Within 4,096 objects of a damaged leaf, the entries stayed.

**Cause.** The fix of bug 160 scanned the whole map of members, and needed every declaration. Near a damaged leaf, only headers identify members, and a former member has none.

**Fix.** Deleted members are removed by key. Code that lacks an index leaves the removal to another process. After a damaged leaf, `IndexVerifier` also takes OIDs from the declared indexes, and identifies former members by their tombstones and headers. It calls no index function. An undeclared index stays unverified.

**Cost.** With a damaged leaf, the verification reads the declared indexes in one snapshot, and reads the members from that leaf on twice.

**Tests.** `DamagedMemberVerificationTest.entriesOfDeletedMembersAreRemovedDespiteADamagedLeaf` and `FormerMembersTest.buildOfACompleteIndexNeedsNoOtherDeclaration`.
