# Bug 92: `checkCurrent(oid, tid)` removed the conflict check of `store`

- **Found by** an independent model-written test of clients.
- **Symptom.** Commits of +1 and +10 on a balance of 100 left 110, if the second named the first's TID in a check although it had read the older version.
- **Cause.** A vote carries one TID per object, and an explicit TID replaced the condition that the object is unchanged since the snapshot.
- **Fix.** An explicit TID above the snapshot conflicts if `store`, `delete`, `replaceWithMap`, `checkCurrent(oid)` or a serializable read also applies to the object. A `store` after `storeIfCurrent` only replaces that write's bytes, and keeps its condition.
- **Cost.** None.
- **Test.** `ConditionsTest.explicitTidDoesNotReplaceAConditionOnTheSnapshot`.
