# Bug 160: replacing a damaged member left its index entries

**Found by** a model's review of the fix of bug 55. The manual described it.

**Symptom.** A member that no server had intact was overwritten or deleted at the byte level. Queries still listed and counted it under its old keys.

**Cause.** `MemberGuard` took the membership from the record alone, and exempted a damaged one, because a typed write needed the record to find the entries.

**Fix.** For such a record, the primary looks up the OID in the map of members of each collection that object 0 names, and then applies its usual rule. A typed
`set` or `delete` finds the collection in the same way, and scans the indexes for the member's entries. `set` needs a result of `clearFields`: a client cannot tell
permanent damage from a repair that timed out, and must not drop unknown fields unasked. `openCollection` failed if one of the first 16 members was
damaged, and now skips it.

**Rejected.** A check in queries alone misses `countEntries`, `listEntries` and `listIncluded`, which load no member, and all clients of 0.2.

**Limits.** Entries that an earlier byte-level write left remain until the index is dropped and built again; queries that load the member refuse them
([bug 55](bug-55-index-bypassed.md)). The primary does not find a collection whose name `removeRoot` has removed.
Both are expected failures, and no fix was attempted. The first needs a membership lookup for each counted entry. The second needs a scan of all objects at
the vote, or a refusal of `removeRoot`, which programs of 0.2 may call.

**Damaged definitions** also hid the collection from the primary. It now refuses to replace a damaged object that no intact collection lists while a named root
is damaged, unless the same commit writes that root.

**Cost.** Such a write reads every index of the collection. If object 0 is damaged on every server, it must be replaced before any other such object, also in
an untyped database. No format changed.

**Test.** `DamagedMemberTest`.
