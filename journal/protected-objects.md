# Membership as a flag in the store

It closes [bug 160](bugs/bug-160-damaged-member-keeps-entries.md), and the limits of [198](bugs/bug-198-damaged-map-of-members.md) and [214](bugs/bug-214-former-member-removal-fails-build.md).

## Problem

Membership was inside a record. The primary read every replaced object of a typed database to find it, and guessed from a commit's read checks whether
the commit maintained the indexes. A damaged record hid it, and a commit that wrote the definitions was exempt. Indexes of 0.2 were verified instead of rebuilt, with ten special cases.
In unit tests, one beside a damaged member and a damaged leaf counted 2,000 of 2,001 members and saved a duplicate unique key; another counted 7,000 instead of 6,997.

## Decision

**A protected object or map changes only by a write that the vote lists as protected.** The kind is in the store's index, so the check reads nothing and survives damage.

| Question | Options | Chosen, and why |
|---|---|---|
| How a vote marks such writes | A flag for the vote; a read check of the definitions; a list of OIDs | A list. A transaction can mix typed and byte-level writes, and a serializable one checks whatever it loads. The client omits an OID whose first write was at the byte level, and refuses a byte-level write after a protected one |
| How a map is protected | Kinds for protected roots, nodes and operations; a flag in the root node; a kind on the object before the root | The last. The first takes six of the eight free kind codes and changes apply, and the second needs a read. That object already existed, for a build's position |
| Imports | An exemption while the import marker exists; kinds in the export | Kinds. An import only creates objects, so it needs no exemption. It also protects an index's nodes, which are objects until their first operation |
| Finding a damaged member's collection | The named roots; a scan of all objects; a list in object 0 | The list. A collection can lose its name, and the scan took over 30 s for 30 million objects |
| What marks an old collection | A version field; the kind of its definitions | The kind. A byte-level copy of new definitions has the field, but unprotected members |
| Old indexes | Verify; repair in place; rebuild | Rebuild. Both others were built, and gave wrong results (bug 160) |

This guards against mistakes. A client with the write role that calls `runProtectedWrites` itself can still write anything.

A byte-level write of a member in a typed transaction is now refused at the commit, no longer at once. That check was a second implementation of the rule, with a load for each write.

## The rebuild

One commit stores the declared definitions, with new maps. A first pass stores each listed object that still has the membership again, unchanged, with its
new kind. The ordinary build follows, and the old maps are removed last. Both passes work on bytes, so `tidemark index build` can resume them.

Until its build ends, a unique index cannot tell whether a key is free, so it refuses new keys. That would also refuse the correction of a duplicate, so a member whose
old key another member holds may take one.

**Not kept: the fallback for a damaged map of members.** Listing all objects instead cannot identify a member whose own record is damaged, which is the limit of bug 198.
The rebuild stops there. Deleting the collection frees its members for a new one.

## Measurements

A database of db585327 with 20,000 articles and 5.06 million entries, on one server with `-Xmx1g`: the rebuild was killed after 12 s, and the command finished it and removed the
old maps in 65 s. `index check` and `verify` found nothing. That is about 260 members a second, from one thread that waits for each commit and each unique key. It was not tuned, and is far too slow for 300 million objects;
they need a build that sorts the entries.

The build itself is about as fast as before. For a word index of 4,000 texts of 350 words, in three alternating runs on a busy host, the second `buildIndex` took 8.6, 8.5 and 10.5 s with db585327,
and 9.0, 8.1 and 10.9 s afterwards; the first took 9.4, 9.4 and 10.6 s against 11.6, 10.2 and 12.1 s. Dropping that index took 3.3 to 5.2 s with either, which a rebuild adds. The lookups of unique keys are not the limit:
for 30,000 small members, the command rebuilt a unique index in 4 to 5 s and a non-unique one in 3 s.

The server's CPU time for each of 3,000 sequential edits of a title was 500, 487 and 273 µs with db585327, and 353, 400 and 313 µs afterwards (the best of six rounds, on a busy
host). The spread is larger than the difference, so this shows no gain from the removed read of a resident object.
