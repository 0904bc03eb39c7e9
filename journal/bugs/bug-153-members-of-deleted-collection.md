# Bug 153: the members of a deleted collection could not be deleted

**Superseded in 0.4** by [stored definitions](../stored-index-definitions.md) and [protected objects](../protected-objects.md): old indexes are rebuilt, and the checks below are deleted.

- **Found by** an independent model-written test of the clients, before the release.
- **Symptom.** After `delete(getRoot(name, Object.class))`, no commit could delete or replace a member of that collection. Version 0.2 accepted a byte-level delete.
- **Cause.** A typed write reads the definitions, and throws without them. The checks of bugs 55 and 137 refused a byte-level write unless its commit wrote the definitions, and a deleted OID cannot be written.
- **Fix.** `MemberGuard` and `TypedWriteGuard` allow the replacement of a member whose collection's definitions are deleted. Typed writes still throw, as in 0.2, and so does a byte-level write of data that names the collection.
- **Cost.** The primary looks up one more TID for each replaced member. Not measured.
- **Test.** `DeletedCollectionTest`.
