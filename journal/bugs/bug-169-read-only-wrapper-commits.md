# Bug 169: ZODB saved commits through a read-only wrapper

- **Found by** an independent model-written test of the ZODB storage.
- **Symptom.** A wrapper around a writable storage reported `isReadOnly()` and refused writes, but a connection's commit was saved.
- **Cause.** The wrapper forwarded `new_instance`, so each connection had a writable instance without the wrapper.
- **Fix.** A connection's instance is read-only while its database's outermost storage is.
- **Rejected without a trial.** Refusing such a wrapper would break programs that only read through it.
- **Cost.** One call of the wrapper's `isReadOnly` for each stored object.
- **Test.** `test_wrappers.py`: `test_connections_cannot_commit`.
