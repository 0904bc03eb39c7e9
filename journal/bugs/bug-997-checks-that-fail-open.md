# Bug 997: the storage's checks could be skipped without an error

- **Found by:** a model's reading of the code.
- **Symptom:** None with ZODB 6.2. With `Connection.newTransaction` renamed, the package still imported, and by reading would skip the
  checks of wrappers and mounts.
- **Cause:** The storage finds its callers by method names, and finding none is a normal result.
- **Fix:** The import fails unless each searched method exists with the variables that are read. The package requires ZODB below 7.
- **Encrypting wrappers:** The suspicion that the user and the extension bypass one is false for `IStorageWrapper`, which transforms only
  records, over a FileStorage too. But `ZODB.DB` accepted a wrapper that encrypts them in `tpc_begin`, which connections never call unless
  it defines `new_instance`. The probe now shows that, and `ZODB.DB` refuses it. A wrapper that does it only in `tpc_vote` is not detected.
- **Cost:** The package refuses ZODB 7, and `ZODB.DB` refuses such a wrapper; it is an upgrade step.
- **Test:** `test_callers.py`, and `test_wrapper_that_encrypts_metadata_is_not_bypassed`.
