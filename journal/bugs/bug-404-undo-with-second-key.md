# Bug 404: an undo deleted an object that had a second key in the same bucket

**Found by** an independent model-written test of the ZODB storage.

**Symptom.** After `tree["a"] = x` and `tree["b"] = x`, the undo of the first merged the bucket and deleted `x`.

**Cause.** The undo searched the commits that added a reference. The bucket's list already had `x`, so the second commit added none.

**Fix.** The undo also checks the records that it writes.

**Test.** `test_maintenance.py`: `test_undo_keeps_an_object_with_a_second_key_in_its_tree`.
