# Bug 160: replacing a damaged member left its index entries

**Closed in 0.4** by [protected objects](../protected-objects.md). Its three expected failures became `deleteLeavesNoEntryInACollectionWithoutAName`,
`commitThatAllowsDanglingReferencesCannotDeleteTheMember` and `rebuildFollowsTheByteLevelWritesOfTheOldRelease`. The rest describes 0.3.

**Found by** a model's review of the fix of bug 55. The manual described it.

**Symptom.** A member that no server had intact was overwritten or deleted at the byte level. Queries still listed and counted it under its old keys.

**Cause.** `MemberGuard` took the membership from the record alone, and exempted a damaged one, because a typed write needed the record to find the entries.

**Fix.** For such a record, the primary looks up the OID in the map of members of each collection that object 0 names, and then applies its usual rule. A typed
`set` or `delete` finds the collection in the same way, and scans the indexes for the member's entries. `set` needs a result of `clearFields`: a client cannot tell
permanent damage from a repair that timed out, and must not drop unknown fields unasked. `openCollection` failed if one of the first 16 members was
damaged, and now skips it.

**Rejected.** A check in queries alone misses `countEntries`, `listEntries` and `listIncluded`, which load no member, and all clients of 0.2.

**Damaged definitions** also hid the collection from the primary. It now refuses to replace a damaged object that no intact collection lists while a named root
is damaged, unless the same commit writes that root.

**Cost.** Such a write reads every index of the collection. If object 0 is damaged on every server, it must be replaced before any other such object, also in
an untyped database. No format changed.

**Entries that version 0.2 left.** Its servers saved any byte-level write of a member. `IndexVerifier` already reads each member of such an index, so it now collects
those that are deleted or have no membership (`FormerMembers`). Queries of an unverified index skip their entries, and `openCollection` or `buildIndex` removes the entries before it stores the verification.
Only such a collection has its indexes read. Three processes that opened 20,000 members with 10,000 former ones took about 6 s, on three servers and a busy host (one run).

**Commits that write the definitions** were unchecked. If the definitions keep their map of members, the primary now applies its usual rule: a delete must remove the member's key, and a replacement must keep the membership.

**Open.** Three cases remain, each with an expected failure. Queries that load the member refuse its entry ([bug 55](bug-55-index-bypassed.md)), and `checkIndexes` reports it.
- The primary does not find a collection whose name `removeRoot` has removed.
- A write under 0.2 stored a member's data, such as an earlier version. The header then agrees with the value, and only the index differs.
- A commit that writes the definitions can still store a member's data, and with `allowDanglingReferences` make any write, which is how a tool copies or restores a whole collection. The primary has no index functions, so it cannot tell whether the entries that such a commit leaves are right.

The patches of the first two attempts are in `experiments/stale-index-entries`, and apply to the commit that added `FormerMembers`. Each made its expected failure pass.

**Failed attempt: search all objects for definitions** (`scan-definitions.patch`). No index lists objects by type, so for a damaged non-member the vote reads the whole database. With 30 million objects of 4 bytes, three of three deletes
of one ended in `UnavailableException` after 30 s; without the patch, it took 57 ms. So a large database could replace no damaged object. A stored list of all collections changes the format and misses those that already have no name, and
a refusal of `removeRoot` breaks programs of 0.2.

**Failed attempt: compare all entries in the verification** (`compare-entries.patch`). It ran `checkIndexes`, and rebuilt each index with a violation. One damaged member again prevented the verification (bug 177), and `buildIndex`
failed because its index was dropped: six tests failed. The first opening of 20,000 intact members with 500 words each took 14.1 instead of 2.6 s (one run each, on a busy host).

**Failed attempt: repair in place by digests** (`EntryRepair` in commit 37699fa0, reverted). It compared the hashes of the expected and the stored entries in 65,536 buckets of OIDs, and rewrote the entries of differing members.
Its expected failure passed, but an independent model-written test of typed objects showed results that were worse than the bug:
- It removed a correct entry. A member's data from before a build has no checksum for that index, so the repair expected no entry. A client of 0.2 then counted 299 of 300 members, and saved a duplicate unique key.
- It rewrote an intact unique index for code with swapped key and included functions, because the checksum is their symmetric sum. The original code then missed members, and saved a duplicate key.
- `openCollection` took 64 s for 500 reverted members with about 425 keys each, and 124 s for 100 with about 2,100 keys (one run each, on a busy host). It recomputed a member's entries for each stored entry.
- Wrong entries stayed in an unfinished build, after a partial declaration beside a former member, and with a duplicate unique key.

So an equal checksum does not prove equal functions, and an absent one does not prove that an entry is surplus. `FormerMembersTest.openingKeepsTheEntryOfAMemberWithoutAChecksum` covers the first regression.

**Tests.** `DamagedMemberTest` and `FormerMembersTest`.
