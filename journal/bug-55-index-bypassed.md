# Bug 55: a byte-level write or a changed function breaks an index (partly open)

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

**Fix of byte-level writes.** Every typed writer, also of 0.2, checks the collection's definitions in its commit. `MemberGuard`
reads each replaced object on the primary, and refuses a commit that writes a member without that check. A transaction with typed
access refuses its own byte-level writes of members. No format changed, and stored members are covered.

**Cost.** If object 0 is typed, each commit that writes objects is validated on a load thread, and reads and expands the objects that
it replaces. The time was not measured. Other databases read object 0 once after each change of it.

**Open.** A commit that checks the definitions for another reason, as a serializable one that loaded them does, looks like a typed one.

Changed functions have no complete fix. Take two runs in which a process inserts `v` into the same stored state. In one, all writers
have its function `f`. In the other, a concurrent writer of `v` has `g`, which differs from `f` only at `v`. The process reads the same
bytes in both. The servers see different keys for equal values, but `g` may equally differ at another value with the same `f` key.
Only a comparison of the functions separates the runs, and their equality is undecidable.

**Tests.** `IndexedCollectionTest.serversRefuseByteLevelWritesOfMembers`, `byteLevelWriteBesideATypedOneIsRefused` and
`byteLevelWriteKeepsUniqueKeys`. Expected failures: `byteLevelWriteThatChecksTheDefinitionsIsRefused` and `changedFunctionKeepsUniqueKeys`.
