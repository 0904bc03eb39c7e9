# Bug 130: after `tidemark-zodb export`, a dead weak reference led to a new object

- **Found by** an independent model-written test of the clients.
- **Symptom.** The object with the highest OID was deleted. ZODB gave its OID to the first new object in the exported file.
- **Cause.** Export skipped deletions, and a FileStorage issues the OIDs above its highest record.
- **Fix.** The agent also lists deleted objects. Export writes the highest deletion above the last live object into its last transaction.
- **Rejected.** A deletion at the highest issued OID would be in nearly every export, since OIDs are issued in blocks, and `FileStorage.record_iternext` raises at a deletion.
- **Cost.** Export loads each deleted OID once, and finds it absent. Not measured. Packing the file can drop the deletion, as in any FileStorage.
- **Tests.** `test_transfer.py`: `test_export_reserves_the_oid_of_a_deleted_object`, `test_export_writes_no_deletion_for_an_object_after_its_snapshot`.
