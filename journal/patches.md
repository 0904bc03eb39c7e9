# Patches and the node cache

## Problem

At scale 1, `publishing` writes about 42,000 keys a second. Of those, 86% go near the ends of the posting lists of a word
index that starts with 24 million entries, and a commit's keys nearly all fall in different leaves. The first version of
[map operations](map-operations.md) loaded, decoded, copied, encoded and stored a whole leaf for each key.

## The designs that were compared beforehand

Standalone models applied the same mix to 24 million entries with keys of a fixed width. Only RocksDB wrote to a disk.

| Design | CPU per key, µs | Stored bytes per key | Search, µs | Estimated score |
|---|---|---|---|---|
| B+tree, whole nodes | 1.6 to 2.0 | 3,200 | 9 | |
| B+tree, chains of 32 patches | 1.0 to 1.5 | 180 | 9 | 13 to 18 with cached leaves; 20 as an uncached map |
| The same, appending without reading the leaf | 1.0 to 1.1 | 171 | | |
| RocksDB, with the TID in the key | 2.6 to 3.6 | 46 to 49 | 170 to 240 | |
| Sorted runs in Java | 0.20 to 0.28 | 27 | 10 to 13 | 21 |

Four threads cut the patched tree's wall time for 215 keys from 220 to 320 µs to 72 to 103, and eight to 45. The estimated scores
assume 19 cores, of which most go to renders and commits whatever the index is. That is why sorted runs, at a fifth of the
CPU, gained only one step, and the tree was kept: runs would need a second format for checkpoints, copies, repair and backups.
At scale 28 the models give 3.8 GB/s for whole nodes and 204 MB/s for patches, and three servers on one disk would end near 9.

## Roofline

Scale 28 is 1.18 million keys a second, or 0.85 µs for each on one thread. The work is not arithmetic but dependent loads
from structures far larger than the CPU's caches:

| Step | Cache lines that are rarely cached |
|---|---|
| Find the leaf's parent: table slot, entry, node | 3 |
| Search the parent: offsets and keys | About 10 |
| Find the leaf's entry and the end of its buffer | 4 |
| The store's index | 1 |

At 100 ns each, one after another, that is 1.8 µs. With eight in flight it is 0.2 µs. Rebuilding a leaf every 64 patches
and splitting one every 120 keys add about 0.2 µs. So one thread can reach about 0.5 µs, if the loads overlap.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| What a node's patch holds | A byte difference; the key operations | The operations. A difference needs the leaf's bytes, and most of the gain is in not reading them |
| How apply knows that a leaf need not split | Search it; keep bounds on its size | Bounds. An operation adds at most its own entry and removes at most the largest. The leaf is built only if the bounds leave the answer open, so the result does not depend on them |
| When a leaf merges | Whenever it shrinks below a quarter; only after a removal | After a removal. Otherwise each put into the small right half of a split would have to read it. A leaf whose values only shrink stays small |
| How a base outlives its patches | Count every patch as live; walk the chain when it ends; a second index entry | The second entry, with the base's address and the first patch's segment. It changes only when a chain starts or ends, checkpoints cover it, and ending a chain reads nothing, so damage cannot corrupt the accounting |
| Where patches go | The stream of whole records; their own | Their own, deleted oldest first. They never need compaction, and are dense in the page cache. The price is that one unreadable chain keeps all later patches until it is repaired |
| In what order leaves change | One recursive pass; first those that neither split nor merge | In-place leaves first. Their order does not matter, so their loads can run in stages: one loop for each step of many searches |
| How a reader fills the cache | Under the apply thread's lock; through a queue to that thread; optimistically | It takes a stamp before its load, and inserts only if no commit was evaluated since. No event loop waits, and an idle server still fills its cache |
| Snapshots just before a leaf was rebuilt | The store; the replaced entry | The replaced entry, within 64 MiB. The most frequent word rebuilds its last leaf every 16 ms at scale 28, which is younger than many snapshots, and the store would need 65 reads |

Checkpoints used to write every change of an index entry, 24 bytes each and twice that again in renewed images. That would have
equalled the patches themselves. They now write each changed entry once.

## Measurements

`ApplyBenchmark DIRECTORY 100000 8 4000` times the apply thread from the log's bytes to the store and the change log, and
finally counts the stored entries. An entry has 29 bytes. These are three runs each on a 32-core virtual machine with G1 and
transparent huge pages. The first row ran alone with 15,000 articles and two rounds, alternated with the others, which ran five
at a time and shared the L3 cache. Their first run had 1.6 cores of steal time.

| Each row adds to the one above | µs per key | Bytes written per key | Bytes allocated per key |
|---|---|---|---|
| Whole nodes, no cache | 16.8, 16.8, 15.8 | 3,642 | 37,200 |
| Patches and the node cache | 2.92, 3.18, 2.59 | 209 to 213 | 1,915 |
| Loads in stages; patches of inner nodes; no skip pointers in patches | 2.92, 1.80, 1.89 | 163 | 1,595 |
| Nodes built in one copy | 2.58, 2.06, 1.78 | 163 | 1,120 to 1,250 |
| The same without huge pages | 1.73, 1.98, 1.96 | | |
| The same with ZGC | Timed out, 1.94, 1.67 | | |

Patches and the cache were not measured apart: without the cache each key would read a chain. In the third row, the stages
account for the time and the inner nodes for the bytes; merged chains were also first compressed there. Building nodes in one copy
saved a quarter of the garbage and no measurable time. Huge pages, which we expected to matter, did not.

Finding leaves was then still 37% of the time. `LeafHints` remembers the last leaf of each key prefix, and checks its range
instead of searching. In two pairs of simultaneous runs with 40,000 articles on a loaded machine, a key took 2.10 and 2.23 µs with
hints and 2.79 and 3.04 without: **a quarter less**. The initial load, with many keys for each leaf, became 13% slower.

**The aim of well under 1 µs is missed.** Scaling the quiet figure by that ratio gives about 1.4 µs, so one thread would saturate
near scale 17. The roofline assumed that loads always overlap, but 87% of the commits have about six keys. Before the hints,
rebuilding and encoding leaves took 20% of the time, and the store 15%. In a running server on a loaded machine, where other threads
evict the CPU's caches between commits, a profile at scale 2 showed about 3 µs a key.

## What is left

| Step | Estimated gain | Why it was not built |
|---|---|---|
| Parallel apply: divide a commit's leaves among four threads | A third of the wall time. Two thirds of the work divides, and a wake-up costs a tenth of a publication | The whole system ends well below scale 17. In-place updates are already a phase of their own, which allocates no OID and whose leaves are independent |
| Compress whole nodes at apply | 163 to about 120 bytes a key | It adds about 0.25 µs a key |
| Sorted runs behind uncached maps | By the models, 163 to 55 bytes a key with merges, and a fifth of the CPU, most of it off the apply thread | Neither limit is reached. Three servers on one disk write 20 MB/s per unit of scale for the index, so the disk's 350 MB/s would bind near 12, counting articles. Runs would move that to about 22 |
| Load a commit's missing leaves in parallel | Matters once the written leaves exceed the cache | [Built later](node-prefetch.md), as was parallel apply |

## Plain objects

On three servers with one disk, `vandel` ends at the disk's [budget of distinct blocks](disk-stalls.md). Nine updates in ten
change a twentieth of their object. [Deltas in votes](candidates.md#deltas-in-votes-and-in-the-log) had been rejected, because
every server then depends on reading the base at apply. A delta that the store makes for itself is optional, so it can decline.

- **Only from 2 KiB.** Articles are a tenth of the writes and over half of the bytes. Including index nodes would put ten
  times as many objects through the apply thread.
- **Only if the base is in the page cache.** The apply thread never waits for the disk.
- **Only if the object was written in the last ten minutes.** A chain is merged after that time, so one with a single delta
  costs more than the whole version would have. With 300 million objects nearly every write is such a first one, and is stored whole.
- **Each delta is relative to the base.** A chain of deltas on deltas would write about a third less, by calculation, but a
  load would read and copy the object once for each. This way it reads two records.

`UpdateBenchmark` runs the workload's updates on a store alone, scaled so that an object gets as many updates in a chain's
lifetime as in the default database. Bytes include merges, compaction and checkpoints. Each row ran once, on a loaded machine,
so the times are only indications. "Evicted" dropped the store's files from the page cache every second.

| Writes | Page cache | Bytes per update: whole | With deltas | Apply, µs per update |
|---|---|---|---|---|
| Scale 4, Zipf 0.6 | Warm | 2,894 | 2,006 | 2.1 and 6.0 |
| Scale 1, uniform, loaded before the update | Evicted | 2,924 | 2,625 | 3.8 and 6.3 |
| Scale 1, uniform, as on a server that the writer does not use | Evicted | The same writes | 2,752 | 8.6 with deltas |

So deltas save 31% where the disk sets the score, and **only 6 to 10% with uniform writes on data larger than memory**. The second
row's runs fell behind their rate by a third. A load of a delta costs a second read and an expansion, and its reply is not compressed.

### Smaller objects

At 5x the disk's slow periods spoil the edits' p99, so the threshold was tried again. The search for copies in `ByteDelta` was 40% of the store's apply time, because it probed at every
byte of a literal. Its stride now grows to 7, which can miss a moved run of a few hundred bytes. `UpdateBenchmark DIRECTORY 5 0.6 true true`, profiled, one run each on a busy host:

| Threshold, bytes | Bytes per update | Apply, µs | With the stride: bytes; µs |
|---|---|---|---|
| **2,048** | 1,967 | 5.5 | 1,963; 4.0 |
| 1,024 | 1,410 | 8.8 | 1,383; 7.0 |
| 768 | 1,264 | 10.2 | 1,240; 6.7 |
| 384 | 1,192 | 10.9 | |

On 32 cores at 5x for 135 s, without the stride, a threshold of 384 cut the three stores' writes from 202 to 93 MB/s, and **the disk had no slow period**. But each apply thread took 0.62 cores instead of 0.30,
the clients 725 µs instead of 616, and the render and edit p99 were 34 and 79 ms against 6.8 and 65. A run with 1,024 and the stride lost 4 cores to steal time, and still had slow periods.
So the threshold stayed, [until later](paced-merges.md). A lower one needs the deltas to be encoded off the apply thread, while the entry is being replicated. [Deltas in the log](short-paths.md#deltas-in-the-log-not-built) would not replace that.

## Checks

`MapEvaluatorTest` compares every version with the plain algorithm on whole nodes, for caches from none to unbounded, in a replay
and beside concurrent readers. `PatchChainTest` compares the store with a model through merges, compaction, crashes, damage and
rewinds. The simulation gives each server a cache of a random size. Seven planted bugs each failed one of the two tests:
deleting segments of patches out of order, releasing a chain's first segment or its base early, caching a superseded version,
ignoring the reader's stamp, ignoring the lower size bound, and keeping the patch of a leaf that was then merged.
