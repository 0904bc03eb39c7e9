# Bug 213: a collection that 0.2 imported kept the entries of a deleted member

**Superseded in 0.4** by [stored definitions](../stored-index-definitions.md) and [protected objects](../protected-objects.md): old indexes are rebuilt, and the checks below are deleted.

**Found by** an independent model-written test of typed objects.

**Symptom.** After a byte-level delete, an export and an import under 0.2, queries counted the member, and its unique key stayed taken.

**Cause.** That import wrote no tombstone. `FormerMembers` ignored an object that never existed, because a running copy may still create it.

**Fix.** Queries skip such an object while it is absent. `openCollection` cannot distinguish the two causes, so it logs a warning and stores no verification. `buildIndex` removes the entries, which frees the unique keys.

**Cost.** Until that call, each process reads all members when it opens the collection.

**Test.** `FormerMembersTest.entriesOfAnUncreatedMemberAreSkippedUntilBuildIndexRemovesThem`.
