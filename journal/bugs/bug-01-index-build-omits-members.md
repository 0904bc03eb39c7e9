# Bug 1: `buildIndex` omitted members

**Superseded in 0.4** by [stored definitions](../stored-index-definitions.md) and [protected objects](../protected-objects.md): old indexes are rebuilt, and the checks below are deleted.

**Found by** an independent model-written test of typed objects.

**Symptom.** With inserts beside the start of a build, 29 of 30 builds gave a complete index that lacked saved members. A unique
index then accepted their keys again.

**Cause.** The commit that stores the index also indexes the first 64 members, and it stored the position after them. A member
that committed between its snapshot and its commit was in neither that batch nor the index, which its writer did not see yet. If
its OID was below the position, no later batch visited it.

**Fix.** The first commit leaves the position at 0. Every later batch has a snapshot that contains the index, so each member is
either in that snapshot or indexed by its writer.

Stored indexes may already be wrong, and clients of 0.2 may still build wrong ones. So the definitions list the IDs of the indexes
that this version started or verified. For any other, `IndexVerifier` looks for a member without the index's mark before the
first answer. `openCollection` stores the result and rebuilds an index that lacks members; an unfinished build starts again.

**Rejected.**
- A read check of the listed range conflicts with every concurrent insert into a small collection.
- A flag in each index's definition is an unknown field of a nested record for 0.2, whose `dropIndex` would then be refused. A
  whole object inherits its unknown fields.
- Marking every old index as being built would stop the queries of those that are whole.

**Failed attempt.** The repair first ran before the collection was registered with its database, so its writes were refused.

**Cost.** A build reads its first 64 members twice. The first `openCollection` of a collection of 0.2 reads every member once, also
if its indexes were created with it, because nothing stored tells those apart. The definitions have one more field, which 0.2 keeps.

**Test.** `IndexCompletenessTest`, on objects that 0.2.0 wrote (`IndexFixture`).
