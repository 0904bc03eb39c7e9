# Bug 14: an import that outlived a restore succeeded without thousands of objects

**Found by** an independent model-written test of the operator's commands.

**Symptom.** The target was restored from a backup taken during the import, while the import was
suspended. The import then exited with 0, and the database served with about 26,800 of 30,000 objects.

**Cause.** The import's client followed the restore. The restored marker had the same TID, so the later
batches passed their check, and nothing looked at the earlier ones again.

**Fix.** `ImportTarget.completeImport` lists the database's OIDs and deletes the marker only if they equal
the export's. The deleting transaction begins before the listing, so a later restore fails it too. A
comparison of cluster IDs would cover restores only; this check covers any loss of a batch. A repeated
import completes the database. `tidemark-zodb import` rewrites its marker in each batch, and so conflicts.

**Cost.** One more listing of the OIDs.

**Test.** `TransferTest.importThatOutlivesARestoreFailsUntilItIsRepeated`.
