# Bug 164: a query's check missed an insert during `dropIndex`

- **Found by** an independent model-written test of the clients.
- **Symptom.** A transaction found no member under a key and called `checkCurrent`. It was saved after another had started to drop that index and inserted a matching member.
- **Cause.** Writers skip an index that is being dropped, and the check covered only its keys.
- **Fix.** `IndexQuery.checkCurrent` also checks the collection's definitions, as a write of a member does.
- **Cost.** Such a transaction also conflicts when a build or drop of another index of the collection starts or ends. A client of 0.2 still misses the insert.
- **Test.** `IndexedCollectionTest.queryCheckConflictsWithAnInsertDuringADrop`.
