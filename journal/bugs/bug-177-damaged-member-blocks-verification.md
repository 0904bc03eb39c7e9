# Bug 177: a damaged member failed every query of a collection of 0.2

**Superseded in 0.4** by [stored definitions](../stored-index-definitions.md) and [protected objects](../protected-objects.md): old indexes are rebuilt, and the checks below are deleted.

**Found by** an independent model-written test of the upgrade.

**Symptom.** After the upgrade, one member without an intact copy made every query and unique insert of its collection fail with `DAMAGED_RECORD`. Version 0.2 served them.

**Cause.** `IndexVerifier` ([bug 1](bug-01-index-build-omits-members.md)) reads the header of every member. It threw at the damaged one, so each use started another scan.

**Fix.** The scan continues past damaged members, and then looks for their entries in each declared index. One commit writes all entries of a member, so one entry
proves that the build included it.

**Limit.** A damaged member without an entry either has no key or was omitted. Only that index stays unverified and is refused, until the member is readable, replaced or
deleted. The replacement's own unique check ignores the member. With two such members in a unique index, the first must be deleted or get a null key, or the index be dropped and built again.
A build or repair needs the value of each member, so it stops at a damaged one, names it, and resumes after its replacement or deletion.

**Rejected.** Skipping damaged members would accept a duplicate key if the build had omitted one whose repair only timed out.

**Cost.** With a damaged member, the verification also reads the indexes. The time was not measured. No format changed.

**Test.** `DamagedMemberVerificationTest`.
