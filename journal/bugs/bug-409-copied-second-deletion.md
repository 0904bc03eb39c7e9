# Bug 409: a copy stopped for good at the deletion of a deleted object

**Found by** an independent model-written test of the ZODB storage.

**Symptom.** Every incremental copy failed at the same transaction with `OBJECT_DELETED`.

**Cause.** The servers refuse a second deletion. A FileStorage writes one when a creation is undone together with its undo, and a pack of the destination may have deleted the object first.
A split transaction that resumes repeats its own deletions, and would have left the database out of service.

**Fix.** A copied commit omits such a deletion. A split one cannot load under the marker, so it first stores an empty record for each object that it deletes. No snapshot can read those.

**The same pack could lose data.** An undo in the source linked an object that the destination had collected, and the copy accepted the dangling reference. By default a pack now
collects nothing until the first ordinary commit. Refusing the link instead would need the label of the deleting commit, which expires.

**Test.** `test_copies.py`: `test_deletion_of_a_deleted_object_is_copied`, `test_pack_between_copies_keeps_what_the_source_links_again`.
