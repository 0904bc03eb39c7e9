# Bug 55: a byte-level write or a changed function breaks an index (open)

**Found by** an independent model-written test of the documented limits.

**Symptom.** Two members have one unique key, after a byte-level `store` of a member, or after two code versions used different
functions under one index name that agree on the first 16 members.

**Cause.** Only the typed layer maintains indexes, and the membership is inside the object's data, which neither the byte-level
client nor a server interprets. Functions are compared only by their results for stored members.

**Considered, not built.**
- A flag in the envelope would let servers refuse a plain write or delete. It needs a new request field, a stored flag that
  validation can read without the object, a way to set it on existing members, and an exemption for imports.
- Refusing member data in the client's `store` misses deletes and other bytes, and blocks imports.
- A hash of a function's bytecode is unavailable for a lambda, misses the methods that it calls, and changes with the compiler.
- Checking every member that other processes wrote, before each write, detects different functions. It makes each writer read all
  changes of the collection, and two concurrent inserts still pass.

**Tests.** Expected failures: `IndexedCollectionTest.byteLevelWriteKeepsUniqueKeys` and `changedFunctionKeepsUniqueKeys`.
