# Reading and updating trees in parallel

## Problem

With a store 15 times its page cache, three servers saved 115 to 142 indexed commits a second, where scale 1 needs 1,150. A standby has no vote, so its
apply thread loaded each leaf itself: 39 KB for an edit and 3.9 MB for a re-index, at 32 to 39 MB/s. That is the disk's rate at depth 1. It reads 10,000
blocks a second at depth 1, and 127,000 at depth 32. Each patch of a chain was another dependent read, so a publication took 1,170. One thread merged chains
(at most 2,000 cold ones a second), compacted, and deleted one segment for each pass. And in memory, a batch job's commit of 20,000 keys held
the apply thread for 30 ms, which [every edit waited for](flow-control-measurements.md).

Sorted runs took the word index out of this path. Unique, ordered and user-defined maps remain trees.

## Reading ahead

| Question | Options | Chosen, and why |
|---|---|---|
| Where read nodes wait | The page cache; the node table; a table of their own | Their own, an eighth of the node cache. A prototype that only warmed the page cache raised cold edits from 815 to 1,426 a second, but re-indexes gained nothing: without a budget their pages were evicted before apply. The node table admits a reader's node only if no commit and no other reader changed it during the read, so parallel reads would cancel each other |
| How such a node stays valid | Invalidation by apply; a check at use | The check: its start TID must still be the store's current one. So the prefetch may read at any TID, for an entry that is later truncated |
| How to find the nodes level by level | A second, breadth-first descent; repeating `RequiredNodes` | Repeating it. A pass descends as far as memory reaches and collects the OIDs where it stops, which are then loaded together. A warm batch takes one pass, and votes, prefetch and apply cannot disagree on what a write needs |
| When to prefetch | Always; after a miss | For 4,096 commits after a miss. It decodes each entry a second time and wakes a thread, which a server whose trees fit its cache should not pay |
| A commit that was not announced, or exceeds the budget | Wait for the prefetch to stream it; read in apply | In apply, in parallel: the first miss reads a batch from that map on, and each part of a large write loads 64 leaves at a time. So M10 does not depend on the hint. Only the sibling of a merge, or a leaf that a very large commit has evicted before its split, is read alone |

## Two reads for a cold leaf

The bytes are calculated, for operations of 35 bytes and leaves of 3 KB.

| Option | Bytes written for a key of a cached leaf | Of a leaf that is evicted between its writes | Verdict |
|---|---|---|---|
| Chains of up to 64 patches, as before | 135 | 135, with 33 reads on average | The problem |
| Cumulative patches | 510, at the best length of 13 | 510 | Rejected. It nearly quadruples the bytes of every warm tree. The store would also have to read the previous patch in apply, and backups would need a new format |
| **Merging a chain of several patches when the node cache evicts its leaf** | 135 | 1,600, off the apply thread | Chosen. A cached leaf is never read, so only an evicted one needs a short chain. No format changes |

The price is that the bound is not absolute. A chain is long until its merge has run, after a restart (which preloads the patches), and at an old snapshot.
A merge queue above 65,536 drops requests, and leaves those chains to the merge by age.

## Large commits

A profile of 20,000 random keys had 55% of the time in the leaves (22 to find them, 25 to build those that may be full), 23% in splits and
collecting versions, and 17% in the store. Operations are now cut at the bounds of leaves into parts of 256. Workers only read the node table, and
append to leaves that no other part has; the apply thread then takes over their results, splits in order, and has the new nodes encoded in parallel.
The serial rest is about a third, half of it appending patches to the store. Evaluating ahead of apply was rejected: each of a job's commits changes
the leaves that the next one needs.

## Measurements

`ApplyBenchmark DIRECTORY tree 0 4 CACHE_MIB 4` against 61d0402b, alternately, on four cores of a busy host. Milliseconds for a commit of 20,000 keys into a tree
of 3 to 4 million. The store was in the page cache.

| Node cache | Before | After |
|---|---|---|
| Holds the tree | 19.1, 19.1, 22.3 | 10.0, 8.7, 12.1 |
| 50 MiB, half of the tree | 424, 325, 326 | 94, 88, 87 |

By themselves, in single runs under a heavier load at 5 million keys: short chains and parallel loads gave 222 ms with the small cache, and the parts then 151.
With the large cache the parts took 28 ms to 18 to 22. Before, the time with the small cache doubled with each million keys, as the chains grew.

The cost is on a tree with the small commits of the word index (`ApplyBenchmark DIRECTORY tree 10000 4 1000 4`): 1.36, 1.51 and 1.45 µs a key, against 1.30, 1.38 and 1.38.
The probable cause is that re-indexes just exceed one part, and parts do not use `LeafHints`. Its initial load went from 0.92 to 0.98 µs a key to 0.66 to 0.72.

## What went wrong

- The first version asked the store to merge a chain while it held the node table's lock. The simulation, which runs other threads inside any call of the
  store, deadlocked at once. The requests now follow the unlock.
- With merges and compaction on different threads, either could see a segment's live bytes between two steps of the other, and mark it as damaged. Found by reading;
  both now check under the write lock.

## Checks

`NodePrefetchTest` counts the loads of apply and of the workers, and compares the stored bytes with a server that has no workers. `MapEvaluatorTest` compares
parallel parts with one pass over whole nodes. A part has a sixteenth as many operations as a node has bytes, so the simulation's small maps use parts too.
It found both planted bugs: a prefetched node that is not checked by TID (in 5 of 150 seeds), and a part whose patches are lost (11 of 16).
