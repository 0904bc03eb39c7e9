# Bug 198: a damaged leaf of the map of members failed every query after the upgrade

**Superseded in 0.4** by [stored definitions](../stored-index-definitions.md) and [protected objects](../protected-objects.md): old indexes are rebuilt, and the checks below are deleted.

**Found by** an independent model-written test of typed objects.

**Symptom.** One leaf of a collection's map of members had no intact copy. Version 0.2 served its queries and inserts. After the upgrade they failed with `DAMAGED_RECORD`, without a remedy.

**Cause.** `IndexVerifier` ([bug 1](bug-01-index-build-omits-members.md)) lists the members from that map, so its scan never ended.

**Fix.** `MemberBatch` approaches the damaged node with shorter batches. Then it lists all objects, until the map is readable again, and the verifier identifies the members by their headers.
So it still detects an omitted member in that range.

**Limit.** Nothing identifies a member in that range whose own record is damaged, so the verifier ignores it. For former members, see [bug 214](bug-214-former-member-removal-fails-build.md). As in 0.2, a build and `checkIndexes` stop at the damaged node.

**Cost.** The verification reads every object in the node's OID range; for the last leaf, that is the rest of the database. No format changed.

**Test.** `DamagedMemberVerificationTest.membersInADamagedLeafOfTheirMapAreVerified`.
