# Bug 68: a ZODB commit of more than 409,600 imported objects never succeeded

**Found by** an independent model-written test of the ZODB storage.

**Symptom.** `ConflictError` after 100 votes, without another writer.

**Cause.** An imported serial of a whole microsecond looks like a TID, and only a conflict corrects it.
A conflict names at most 4,096 objects.

**Fix.** After a conflict of that size, the storage compares every object of the commit with its current
revision. That also finds all objects that need a merge.

**Cost.** One load for each object of such a commit.

**Test.** `test_transfer.py`: `test_one_conflict_corrects_the_tids_of_all_imported_objects`.
