# Bug 167: a delete of the last OID ended every snapshot

- **Found by** an independent model-written test of the clients.
- **Symptom.** An application deleted the unallocated OID 2^40 - 1. Every earlier snapshot then failed with `SNAPSHOT_TOO_OLD`.
- **Cause.** That OID is the import marker, whose tombstone means the end of an import. The fix for bug 30 refused only a store of it.
- **Fix.** A commit without an import's label may only delete a marker that exists. That still repairs a database of 0.2.0.
- **Cost.** None known. A database that already has such a tombstone does not regain its earlier snapshots.
- **Test.** `TransferTest.applicationCannotDeleteAnAbsentMarker` fails without the fix.
