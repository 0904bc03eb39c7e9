# Bug 29: an encrypting ZODB wrapper was bypassed

**Found by** independent model-written tests of the ZODB storage.

**Symptom.** The servers stored plaintext behind a wrapper that never called `registerDB`, and behind a
wrapper without `new_instance` over one with it.

**Cause.** A wrapper that forwards `new_instance` is absent from each connection, so the storage applies
its transformation instead. The storage knew only the innermost registered wrapper.

**Fix.** While `ZODB.DB` opens, the storage stores a probe record through the database's wrappers, and
loads the resulting bytes through the first connection. It refuses to open unless the probe returns
unchanged. That precedes the creation of the root. Two alternatives were rejected: a comparison of two
transformed records fails for randomized encryption, and wrappers have no common attribute by which
to walk the stack.

**Cost.** Such stacks no longer open. Wrappers see one aborted commit and one load for each `ZODB.DB`.
The check cannot see a wrapper that leaves the probe unchanged. Records stored earlier stay plaintext
until they are written again.

**Test.** `test_wrappers.py`: `test_unsafe_stack_is_refused`.
