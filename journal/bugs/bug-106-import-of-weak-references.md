# Bug 106: after an import, a weak reference led to a new object

**Found by** an independent model-written test of the ZODB storage.

**Symptom.** The highest OID of a `Data.fs` was weakly referenced and packed away. After the import it was issued again.

**Cause.** Import reserved only the absent targets of strong references.

**Fix.** It also stores a deletion for each absent target of a weak reference.

**Cost.** The inspection parses each record twice.

**Test.** `test_transfer.py`: `test_import_reserves_the_target_of_a_weak_reference`.
