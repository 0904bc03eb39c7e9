# Bug 99: with PURE_PYTHON, an object of an interrupted commit stayed stale

**Found by** an independent model-written test of the ZODB storage.

**Symptom.** A signal handler raised in `tpc_finish` of a saved commit. An object that the commit had
created was loaded again, and then never invalidated.

**Cause.** The pure-Python cache of `persistent` keeps the address of a removed object. When the instance
that ZODB had disowned was collected, the cache dropped the live instance with the same OID.

**Fix.** Importing `tidemark_zodb` wraps that cache's `pop`, so that it also forgets the address.

**Cost.** The package patches a private class of `persistent`, for the whole process. The C cache is unaffected.

**Test.** `test_interruptions.py`: `test_pure_python_object_of_an_interrupted_finish_is_invalidated`.
