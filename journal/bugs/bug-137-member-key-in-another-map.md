# Bug 137: a byte-level delete of a member passed if any map wrote its key

**Superseded in 0.4** by [stored definitions](../stored-index-definitions.md) and [protected objects](../protected-objects.md): old indexes are rebuilt, and the checks below are deleted.

- **Found by** an independent model-written test of the typed layer, as a remainder of bug 55.
- **Symptom.** A transaction deleted a member before `wrap`, updated another one, and removed the first from a set of references. It was saved, and the indexes
  kept the deleted object's entries.
- **Cause.** `MemberGuard` accepted the member's key in any map of the vote, and a set of references encodes its keys like the map of members.
- **Fix.** Only the map of members counts. Its root is the first reference in the data of the collection's definitions, also in those of 0.2.
  If the definitions are damaged, the delete is refused.
- **Failed first.** Taking the root from the envelope's list of references, which a byte-level copy of the definitions may omit.
- **Cost.** The primary reads the definitions once for each commit that deletes members. Not measured.
- **Test.** `IndexedCollectionTest.byteLevelDeleteIsRefusedIfAnotherMapWritesTheMemberKey`, and `MemberGuardTest`.
