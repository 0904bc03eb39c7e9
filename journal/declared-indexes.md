# Declared indexes

Its decisions on functions, checksums and builds are superseded by [stored definitions](stored-index-definitions.md).

## Problem

The example publisher kept five sorted maps in step by hand. Every write path had to remember all five, a plain `set` on
an article left them stale without an error, and an index could only be added offline. Map operations had removed the
conflicts between writers of different keys, but not that work.

## Decision

An application declares indexes with ordinary functions, and the client computes the entries. The servers see only map
operations and a read check, and needed no change.

| Question | Options | Chosen, and why |
|---|---|---|
| What a declaration is | Field paths, stored as data; functions | Functions. Any code version could maintain an index of paths, but real keys are computed (lower case, words, partial indexes), and paths grow into an expression language |
| How a plain `set` finds the indexes | By the record's type; a lookup in a member map; a field in the object's header | The header. The writer has loaded the object anyway. By type allows one collection per type, and the lookup is a round trip. The price is that `delete` now loads its object |
| How to detect another definition of one name | A version number; a hash of the lambda's bytecode; comparing results | Results. A number misses the unintended change. A bytecode hash misses changes in called methods, or refuses all writes after a refactoring. Each member stores a 32-bit checksum of its entries per index, which a writer must reproduce from the old value. Inserts and queries have no old value, so a process first reproduces those of 16 members |
| How a build adds a member | Put its keys; write the member again | Write it again. It then has its checksum, and a writer can tell a member that the build has reached from one that it has not. Build and writers share one code path, including the unique check. It costs one more version of each member |
| Where a build keeps its position | In the definitions; in an object of its own | Its own. Every writer read-checks the definitions, so each batch would abort them all |
| A key over 500 bytes | Truncate and hash; refuse | Refuse. Hashed keys break the order of ranges. `Words` hashes long words itself, where only equality matters |
| An included value over 480 bytes | Refuse; omit | Omit, and compute it in the query. Including a value is an optimization, and must not make a long title unstorable |
| The encoding of included values | CBOR; the key encoding | The key encoding. CBOR has type IDs and field names, which cost bytes, and a moved class would change every checksum |
| "Newest first" | By OID; by a declared sort value | A sort value. Clients take OIDs from their own blocks, so OID order is not the order of creation |

Comparing results cannot prove two functions equal. Two that agree on the sample can still insert one new value under
different keys. The next write of that member by the other version is refused, and `checkIndexes` reports it.

## Bytes

A word's entry is the tree's 6 bytes of lengths, the word and its terminator, the sort value and the member's OID. With
a word of 6 letters, a time in whole seconds (6 bytes; 10 with a fraction) and an OID of 4 bytes, that is 23. It lists no
reference, which would add 3 bytes: one entry in the collection's member map keeps the member reachable. A search
[names the OID's position in the key](joins.md) to get its articles in the same round trip. The workload has 200 searches for every 42,000 entries that it writes.

An update writes only the entries that differ, and reads none except a unique key that it gains. The conflict on the
member protects the rest.

## The client's cost

CPU time and allocation of the calling thread, for the body of a transaction without its commit. The article has 350
words, 229 of them distinct, and the edit changes three. Each figure is the best of six rounds on a heavily loaded
machine, from one run of each version, so the times are upper bounds. The allocation does not depend on the load.

| | A list of strings from the function | `Words`, encoded in place |
|---|---|---|
| `create` of the article alone, for comparison | 8 µs, 11 KB | 7 µs, 11 KB |
| Publish | 108 µs, 79 KB | 68 µs, 60 KB |
| Edit | 128 µs, 78 KB | 81 µs, 41 KB |

An edit must compute the words of both texts. Both versions keep a member's distinct keys in one array with an
open-addressing table, and allocate only the changed entries. In the first, the substrings and their `toLowerCase` led
the profile. What remains is the scan of the text and the table's probes, and for a publication the sorted map that buffers
its operations.

In a profile of `bench publishing`, `Instant.parse` had 107 of the 249 samples that decoded objects, so `InstantText`
parses the usual form itself. Its gain was not timed. Insertions into the cache of decoded objects had another 107 of the
clients' 1,918 samples, and are unchanged.

`PublisherTest` counts read requests: a cold render takes two, a warm one none, an edit of a cached article none, and a
search two.

## What went wrong

- **The read check would have serialized the writers.** A vote takes a shared lock for it, but the reservation of a retry
  locked checked objects exclusively. One retrying edit would have stalled every writer of the collection. Reservations
  now share them.
- **The model test did not catch the missing read check at first.** Because a build rewrites each member, an update that
  missed the new definition conflicts with the build anyway. Only an insert that stays open during a whole build needs
  the check. The test now runs several steps of a build in a row, and finds that bug.
- **A build that had only been declared had no sample.** Code with other functions could have written the first entries.
  The commit that declares an index therefore also indexes the first members.

## An online build

On three server processes of a loaded machine, the build of a word index over 5,000 articles was killed after 2 s and
resumed by another process, beside eight threads that edited and inserted. It took 8.7 s more, during which they made
3,863 commits. `checkIndexes` found no difference in 1.4 million entries. The drop took 7.1 s. No transaction failed.
