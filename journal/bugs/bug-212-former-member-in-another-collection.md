# Bug 212: a former member kept its entries after another collection added it

**Superseded in 0.4** by [stored definitions](../stored-index-definitions.md) and [protected objects](../protected-objects.md): old indexes are rebuilt, and the checks below are deleted.

**Found by** an independent model-written test of typed objects.

**Symptom.** Under 0.2, a byte-level write replaced a member, and `add` put it into another collection. The first one still listed it, and `checkIndexes` reported nothing.

**Cause.** `FormerMembers`, `IndexVerifier` and `IndexChecker` accepted a membership of any collection.

**Fix.** They compare the collection's OID.

**Cost.** The verification parses each header once more.

**Test.** `FormerMembersTest.memberOfAnotherCollectionIsAFormerMember`.
