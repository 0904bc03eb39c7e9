# Sorted runs for multi-valued indexes

## Problem

A B+tree reads a leaf for every word that it writes. At db585327, with a store 15 times the page cache, `publishing` fell to 115 to 142 commits a second; its 1x needs 1,150.
The apply thread read 39 KB for an edit, 0.8 MB for a publication and 3.9 MB for a re-index. [Prefetching](node-prefetch.md) makes those reads parallel, but not fewer. The publisher's index has
20 billion entries, and takes 42,000 operations a second.

Earlier prototypes, on 24 million entries:

| Design | CPU µs a key | Store bytes a key | Search, µs |
|---|---|---|---|
| The tree, with patches that do not read the leaf | 1.0 to 1.1 | 171 | |
| RocksDB 11.8, with the TID in the key | 2.6 to 3.6 | 46 to 49 | 170 to 240 |
| Runs on the heap, never read from a disk | 0.20 to 0.28 | 27 | 10 to 13 |

The last one, inside the server, cut apply from 0.33 to 0.12 cores at 2x, and the disk from 25 to 12 MB/s for each 1x. It lost its index at a restart.

## Files or objects

| | Files of each server's own | Objects that all servers compute alike (chosen) |
|---|---|---|
| Snapshots | A TID in every entry | Versions of the parts |
| A removal | Stays, with the entry that it removes, until the horizon: 25 hours in which every search skips both | Cancels the entry at the next merge of its leaf |
| Checkpoint, store copy, repair, mirror, scrubber, backup, restore to a TID, `verify`, `gc`, `usage`, disk budget, lost files | A second implementation of each. Servers differ, so repair and `verify` compare entries | Unchanged |
| Export and import | A conversion to a tree, or a new format | A checker for the handover |
| Disk bytes | The merges | Also a slot for each commit, the store's compaction, and a standalone server's mirror |
| History | The operations | Also the replaced blocks: about 4 MB/s at 1x (estimate), where the tree wrote 7 |
| A block without an intact copy | Fails its queries | Fails its queries, and writes of the map once a merge needs it |

The first design of M9 assumed files: servers may differ in their runs, and a merge drops only what is superseded at the horizon. Only objects were built. The rows on removals and on
the second implementation decided it; files would write perhaps half the bytes.

## Who installs a merge

1. **The primary merges, and logs the result.** The log and the network would carry every rewrite.
2. **The primary logs "install merge N" when it has finished.** Each such command is a commit that no client made, which feeds, history and both checkers would have to know, and the debt needs its own path to admission.
3. **A fixed delay in the log's own time (chosen).** A merge starts at a tick, and the commit four ticks later installs it. Every server computes it in the background, or on the apply thread if
   it has not started. A late merge is apply time, which admission already limits. An idle map keeps its merges pending, which costs at most their results' memory.

## Shape

Whole runs that merge by size would reach 240 GB, which no commit can install. Levels of key-range files rewrite an entry about ten times for each level. The choice is a tree whose nodes buffer
runs, as in SplinterDB and PebblesDB: a merge has at most about 6 MiB, and an entry is rewritten once for each level.

- **A node does not merge while its parent or a child does.** So a split never meets a run that spans it, and no run is sliced or shared.
- **Siblings have different limits,** 8 to 12 runs by a hash of their OIDs. With equal ones, 16 and then 256 nodes would be due at once.
- **The root does not change at each commit.** An old snapshot would walk 100 million versions of it for 25 hours. A slot names its table's generation instead, and a reader finds the end by that.
- **New blocks take the OIDs of replaced ones.** 215 million entries used 383,000 OIDs: 0.03 bytes of the store's index for each.
- **Removals.** A threshold on all removals of a node would fire five times as often as the size does, since 13% of the workload's operations are removals. A threshold on consecutive removals misses an
  article whose date changes again and again. So a run records the most removals of one term.
- **Terms** are found without a schema, by the typed layer's two encodings. For other keys the filters are useless, and nothing is wrong.
- **No key locks.** `MapFootprint` gives an index of runs no key IDs, so its entries enter neither the lock table nor the hash table of recent keys. The operations are still kept for range checks.
  Entries have no TIDs, so below the primary's memory a range check conflicts with any later write of that index. A run map that is no index keeps M1, from the change log's write sets.

## Figures

`ApplyBenchmark DIRECTORY tree|runs ...`, alternately, on four cores of a busy host. The tree has prefetching and parallel leaves. Apply runs as fast as it can, so its time includes waiting for merges.
CPU time is that of all threads, the collector's too. Both gave the same number of search results in every case. Ranges cover three runs in memory, and two cold.

| For each key | Tree | Runs |
|---|---|---|
| **In memory** (`100000 10 1500 4`): apply, µs | 1.37 to 1.73 | 0.28 to 0.41 |
| CPU, µs | 1.8 to 2.4 | 0.8 to 1.1 |
| Bytes written; allocated by apply | 170; 1,080 | 96; 300 |
| A search for one word; two words, µs | 5 to 6; 32 to 44 | 9 to 12; 78 to 88 |
| **With `churn`** (`100000 6 1500 4`; new words, deletions, changed dates): apply, µs | 1.83 to 2.61 | 0.33 to 0.43 |
| CPU, µs; bytes written | 2.4 to 3.4; 148 | 0.85 to 0.88; 86 |
| A search for one word; two words, µs | 5 to 6; 42 to 56 (two runs) | 9 to 12; 87 to 97 |
| **Cold** (`200000 2 20 4`, with 130 MiB of page cache): apply, µs | 32.9 to 33.6 | 0.47 to 0.48 |
| CPU, µs | 60 to 62 | 1.6 to 1.7 |
| Bytes read from the disk; written | 6,900 to 7,200; 765 | 200; 170 |
| A search for one word; two words, µs | 25 to 33; 300 to 520 | 34 to 53; 310 to 580 |
| Bytes read for those searches | 1,500; 24,000 to 25,000 | 2,400 to 3,300; 18,000 to 23,000 |
| **Cold with `churn`,** one run: apply, µs; bytes read | 40.4; 10,247 | 0.27; 159 |

So a cold commit is 70 times cheaper, and one in memory four times. **Searches in memory take twice as long:** 0.5% of a core more for each 1x. The cold rounds were short, and saw few merges of leaves.
With 700,000 initial articles and 60 rounds in memory, a key took 0.27 µs and 117 written bytes.

In the whole server, standalone `publishing` on a quiet machine went from 3x, with the apply thread at 0.76 cores at 5x, to 8x, with it at 0.41 and the merges at 0.35 at 10x. Those
two commits also differ by joins and by work on the request path. The removal of key locks was not timed by itself.

## Searches

The first version opened every run and slot on the path. Microseconds for the newest ten, among 100,000 articles in memory, one run each:

| | One word | Two words |
|---|---|---|
| The tree | 4.7 | 39 |
| Every source opened: about 20 runs, and 350 slots for a common word | 63 | 154 |
| Each run, and each table's chain of slots, opened when the cursor reaches its range of suffixes | 7.7 | 69 |
| Slots and runs that lie wholly before a skip are not opened | 7.4 | 63 |

I had expected the filters to matter most. They help only rare words, and most searches are for common ones. With 940,000 articles the figures were 7.2 and 73.

## Large writes

A bulk load writes 3.5 MB of sorted operations in a commit. Passing them through slots took 60% of its apply time, over half of that in LZ4, and wrote everything once more. A write of a table's size now becomes
runs at once, encoded in parallel. `bench bulk` on a standalone server then wrote 40.5 KB for each loaded article instead of 45, and 27.6 for a rebuilt one instead of 32, with the mirror. The host was too busy for a rate.

## Tests

The simulation stores a third of its maps as runs with tables of 256 bytes, and damages their records. Four defects were planted in the source, one at a time, and each was found within 60 seeds:
a push-down that drops removals, a merge that prefers the older operation, a restart that forgets a table's size, and a reader that sees slots after its snapshot.
`RunMapModelTest` adds deep trees, old snapshots, and replays on a store that is ahead.

An independent model-written check compared word searches, joins and raw run maps with a model, on one and three servers under kills, partitions, power loss and damage, and
after restores, imports and `member recover`. It found no wrong answer. Its other tests found bugs [411](bugs/bug-411-merges-exhaust-heap.md) and [412](bugs/bug-412-large-commit-meets-damaged-run.md).

Mistakes found by reading the code again:

- After a start, every waiting vote read the inputs of all pending merges, up to 32 at once. Now the first does.
- An imported map loaded 3,000 slots for each query until its first write.
- A partial discard read the newest table, which its vote had not.
- Dropping an index removed its keys, 4,096 in a commit. `DISCARD` deletes a subtree of about 5,000 objects unread.

## Faster merges

In a bulk load, merges took a third of a server's CPU time, and a commit spans over two ticks, so a merge is due about as soon as it starts.

| Change | Gain by itself |
|---|---|
| The heap compares 16 bytes of each key instead of 8, and finds a repeated key among the top's children instead of copying every key | Advancing the sources fell from 1.95 to 1.35 times the unchanged time of encoding the result, in one profile each. That is a fifth of a merge |
| During bulk writes, a push-down merges its children's ranges in parallel. The runs are the same | Not separated. With both, three servers loaded 11,430 articles a second instead of 9,253, and rebuilt 13,228 instead of 11,455, in one run each. They wrote 790 MB/s to their one disk |
| [Smaller installations](cpu-scheduling.md#decisions) outside bulk writes | |
| A table's TIDs, suffixes and terms in flat arrays, to save cache misses of a search | **None**: two words took 101 µs against 94. Not taken. Following the links is a tenth of a search, and opening runs a third |

## Not done

- A scan reads a cold run's next block only when it reaches it. Pages of 4,096 entries have about six.
- A merge's installation is not spread over several commits. Many in one commit [wait in a file](bugs/bug-411-merges-exhaust-heap.md).
- A standalone server's mirror doubles the bytes of all merges. A replay needs only the inputs of pending merges, but any block may become one.
