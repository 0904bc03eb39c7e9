# Bug 6: ZODB lost an update of an object that was reloaded during its commit

**Found by** an independent model-written test of the ZODB storage.

**Symptom.** Saved commits of +1 and +10 on 100 left 110. A savepoint had made the object a ghost, and
another resource read it in its vote.

**Cause.** That read loads the snapshot's revision, and `Connection.tpc_finish` gives this old state the
commit's serial. `FileStorage` behaves the same. The storage then omitted its own commit from the next
invalidations.

**Fix.** The storage records what is loaded between `tpc_begin` and `tpc_finish`. Each such object that
the commit wrote is invalidated at the next boundary, and a store of it before then conflicts.

**Cost.** One comparison in each load, and one more load of such an object.

**Test.** `test_savepoints.py`.
