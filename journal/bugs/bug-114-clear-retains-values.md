# Bug 114: `clear` retained every value with unknown fields

**Found by** an independent model-written test of the fix of bug 7. No release had it.

**Symptom.** Old code cleared a map of 600,000 values with unknown fields, and ran out of memory at `-Xmx256m`.

**Cause.** `RecordChanges` kept each removed record until the commit, because a later write of it makes the removal a move.

**Fix.** It keeps the first 4 MiB, and after that one removal for each type, which no write cancels. That can only refuse more. A
move of read instances still passes, because [bug 117](bug-117-origin-of-written-instances.md) made the refusal depend on their
origin. `clear` also reads the entries in a separate snapshot unless the transaction has written the map: its own cursor keeps 12
bytes for each.

**Cost.** A transaction that moves more than about 3,500 records with unknown fields needs `clearFields` for a new instance of their
type.

**Tests.** `BulkRemovalMemoryTest`, `FieldLossTest.largeTransactionDistinguishesReadInstancesFromNewOnes` and
`clearCountsTheTransactionsOwnEntries`.
