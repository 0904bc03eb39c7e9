# Bug 55: a byte-level write or a changed function breaks an index

**Closed in 0.4** by [stored definitions](../stored-index-definitions.md) and [protected objects](../protected-objects.md). The proof below assumes opaque functions.
`changedFunctionKeepsUniqueKeys` passes. The rest describes 0.3.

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

**Commits that check the definitions.** A serializable transaction that loaded them looked like a typed one. The client now refuses a
member's data from a byte-level write in such a commit. The primary refuses the other cases, which no typed writer sends: data without
the membership, and a delete that does not remove the member's key (bug 137). A byte-level commit that writes the definitions themselves is
taken to copy or remove the collection. A client of 0.2 can still store a member's data beside a check of them.

**Failed attempt: generated values (bc00f27c, undone).** `openCollection` applied the functions to five generated values of each member
type, and the definitions stored a checksum of each result. That refused an added normalization even in an empty collection, but broke
correct programs of 0.2 (bug 135): a function need not terminate outside its domain, and the first opener's results bound all later
code, whether or not it had written an entry.

**Two more bypasses.**
- `MemberGuard` took an unreadable record for a non-member, also if its repair had only timed out. It now refuses the commit with `DAMAGED_RECORD`
  unless every other server has answered that it lacks the record. So in a typed database, overwriting a damaged object needs all members up. For a member that
  no server has intact, see [bug 160](bug-160-damaged-member-keeps-entries.md). Test: `MemberGuardTest`.
- An independent model-written test of the clients stored a non-member's bytes over a member, wrapped the transaction, and called `add`. The primary saw one
  member replace another, and the old entries stayed. A typed write that makes such an object a member now loads its version at the snapshot.
  Test: `memberThatWasReplacedBeforeWrapCannotBeAdded`.

Two suspicions did not reproduce, and have tests: `replaceWithMap` is refused like any other replacement, and a constructor with a random default does not
rewrite the definitions.

**Queries check their results.** A query that loads a member applies the index's functions to it, and throws unless they give the entry's key and sort value. So it never returns a
member under a key that the member lacks. It does not compare the checksum, which would refuse a correct match when a newer JDK splits another word of the text differently. A cached `listValues` of 20 members with
1,000 words each took 793 to 939 µs, against 58 to 108 µs with the client of 0.2.0, and a `find` 0.67 to 0.73 against 0.42 to 0.76 µs (three alternating runs on a busy host, each the best of 15 rounds).
Test: `queryRefusesAMemberThatLacksTheKeyOfItsEntry`. An independent model-written test found that `withBothKeys` checked only its first key.
It now checks both: `intersectionRefusesAMemberThatLacksTheSecondKey`.

**Open.** No check can prevent the remaining duplicates. Process A has the function `f` and inserts `u`. Process B then inserts `v`,
where `f(u) = f(v)`. B's function `g` equals `f` except at `v`, so it takes another key, and A finds two members with one key. Compare
this with the run in which A has `g` too, and both inserts must be saved. A stores results for finitely many values; choose `v` outside
them. Then B and the servers see the same bytes in both runs, so they decide alike. Only the code differs, but its equivalence is
undecidable, and a comparison of its hash would refuse every new build. A could detect the damage afterwards, by reading every member
that others write; `checkIndexes` does that. The argument holds for any stored format. A lookup of the absent key, and a query that reads only entries, load no member to check.
A mandatory version number for each function would refuse every program of 0.2, and a new index name already is one.

**Tests.** `IndexedCollectionTest.serversRefuseByteLevelWritesOfMembers`, `byteLevelWriteBesideATypedOneIsRefused`,
`byteLevelWriteKeepsUniqueKeys`, `byteLevelWriteThatChecksTheDefinitionsIsRefused`
and `serializableByteLevelWriteThatReadTheDefinitionsIsRefused`. Expected failure: `changedFunctionKeepsUniqueKeys`.
