# Server memory, and index checkpoints that follow the changes

## Memory

**Problem.** A server of db585327 with 100 million objects and `-Xmx1g` was seen with 3.8 GB of anonymous memory, of which the index and the heap explain at most 2.6.

It did not recur. With 40 million tiny objects and `-Xmx1g`, db585327 had 1,416 MB after the load and 1,143 MB after a restart. The code before this change had 1,431 MB, which the JVM's native
memory tracking and `smaps` divide into 640 of index, 570 of heap, 115 of the JVM's own, 34 of write buffer and 35 that the C library kept free; the remaining 37 were not traced.
Guesses that proved wrong: fragmented `malloc` arenas (trimming freed only those 35 MB), and huge pages. The server now exports this division as metrics.

**Patch chains.** An object with patches has a second index entry. Those were in arrays of their own, of which only touched pages of 4 KiB are resident. But one such page covers 256 OIDs, and it
was never released. So updates of one object in 256 doubled the index to 32 bytes an object.

| Option | Result |
|---|---|
| Release empty pages | Nothing while the updates continue: ten minutes of the publisher's commits touch nearly all pages |
| Shrink the entry to 8 bytes | It has 88 bits |
| A hash table on the heap | Millions of entries outside the heap's budgets |
| **A hash table off the heap for each index page** | Chosen: 21 to 85 bytes a chain. The index stays within 24 bytes an object until about a fifth of all objects have a patch at once |

The stored form is unchanged. The tables need a lock, which loads do not take, since they follow the records' own pointers. Listing the due chains now reads the tables instead of every slot.

## Checkpoints

**Problem.** Every checkpoint renewed a 128th of the page images, so that chains stayed short and old files could go: 25 MB for 100 million objects, and by extrapolation 760 MB for 3 billion,
every 5 s, whatever had changed.

Renewing only in proportion to the changes fails alone. A file can go only when every page has a newer image, so the publisher's load would keep 1,700 files and chains of as many chunks, and a quiet
server unboundedly many. So small files merge first, by tiers of eight. `IndexMergePlan` has the rule. The format is the same: a merged chunk points to the predecessor of the oldest one that it replaces.

With 30 million objects (480 MB of index), 300 checkpoints for each row, by `experiments/store-costs`:

| Changed entries in a checkpoint | Before: mean, largest | After: mean, largest | Most files, before and after |
|---|---|---|---|
| 100 | 3,414 KB, 4,199 KB | 9 KB, 174 KB | 171, 25 |
| 6,000 | 4,341 KB, 4,343 KB | 278 KB, 1,443 KB | 115, 48 |
| 30,000 | 4,911 KB, 4,915 KB | 1,495 KB, 8,426 KB | 115, 142 |

Only the last row reached the renewal of images, which adds up to twice a row's changes. The cost is a larger checkpoint now and then, of about a 60th of the index.

**Not done.** Cold index pages are not evicted, so 3 billion objects need 48 GB.

**Tests.** `IndexCheckpointTest`.
