# The client cache

Every timing here comes from a 32-core virtual machine that other builds and load tests shared (load
average 30 to 40, with host steal). Treat them as upper bounds. Hit rates are simulated and exact.

## Problem

One design has to serve a 4 GiB cache with two million objects and 400 caches of 30 MB in a few
JVMs. The event loop must never wait for the disk, readers take no lock, and any crash or damage may
cost only misses.

## Storage

| Option | Verdict |
|---|---|
| Writable mapping | Not built. A page fault or dirty-page throttling stalls the event loop, and a full disk becomes a bus error |
| One file for each segment | Not built. 400 caches would need tens of thousands of descriptors or mappings |
| In-place slab allocator | Not built. It needs no cleaning, but writes randomly and fragments large objects |
| Circular logs in one file, with a memory buffer | Chosen. The loop writes only to memory, and an in-memory cache is the same code without a file |

Addresses only grow, so "is this record still there" is one comparison, and a pin is one number: the
highest address that the writer may reach. The price is that a pin held for a whole pass of the
buffer makes installs fail until it is released.

The record file is never synced. The index names the version that it expects, and the header's hash
includes the address and a salt of the writing process. A salt for each cache, the first idea, is not
enough: after a crash and a server rollback, the same address, OID and TID can hold other bytes.

Only a copy touches the read-only mapping, because the JVM turns a bus error there into an
`InternalError`, but not one in the CRC32C intrinsic. Compiled code delivers that error late, so a
failed verification forces a safepoint poll inside the `try`. A test truncates the mapped file. The
consequence is that zero-copy reads apply only to buffered records.

`Arena.allocate` touches every page and `Arena.ofAuto` counts against the direct memory limit, so
large blocks come from `calloc`.

A small cache writes only at checkpoints. For 400 churning caches that is still up to 12 GB of dirty
pages a minute, to insure against a refill that takes seconds. Such caches now write at most an eighth
of their size per interval. That figure is computed; its effect on commit latency was not measured.

## Eviction

One client's share of the `vandel` workload: 2 million objects, the second half of 40,000
transactions, with the other 399 clients' invalidations. LRU and S3-FIFO are ideal models that free an
invalidated object's space at once; the chosen policy is the real cache.

| Policy | Hits at 30 MB | Hits at 6 MB |
|---|---|---|
| LRU | 66.7% | 60.2% |
| S3-FIFO | 67.7% | 64.2% |
| Chosen: repeated accesses per byte, with a feedback threshold | 68.8% | 66.5% |
| Infinite cache | 69.6% | 69.6% |

The wrong guess was that the policy decides the hit rate of this workload. Invalidations and first
reads do, and the whole range from LRU to an infinite cache is three points.

| Change at 6 MB | Hits |
|---|---|
| None | 66.46% |
| Keep 60% or 85% of the tail instead of 75% | 66.29%, 66.56% |
| Probation log of 1/8 or 1/32 instead of 1/16 | 66.34%, 66.51% |
| Counts age four times faster or slower | 66.25%, 66.48% |
| Feedback gain of 1 or 16 instead of 4 | 66.46%, 66.46% |
| A first access counts half | 66.48%, but a scan then has value |

None is worth more copying or less scan resistance.

Two failures shaped the frequency table:

- **A count-min sketch that ages with every miss**, as in TinyLFU, left 2 of 1,500 hot objects after
  a scan of ten times the capacity. A scan both ages the hot counts and fills the counters. Exact
  fingerprints that age mostly on repeated misses keep over 95%.
- **One cell for each KiB** was too little history for a small cache to notice a new working set: 1,054
  of 3,000 objects after 40 passes. Four times as many cells reach over 90%, and raised the hits at
  30 MB from 68.3% to 68.8%.

## Invalidation probes

The goal was a few nanoseconds for an OID that is not cached. It was missed: 34 ns in the JMH
benchmark, which visits 50 caches in turn. A standalone model of the filter, with 360 OIDs for each
visit, shows why (two runs each):

| Filter | CPU caches warm | Cold |
|---|---|---|
| 16 bits for each slot (chosen) | 9 to 11 ns | 40 to 47 ns |
| The same, batched without branches | 8 to 9 ns | 37 to 38 ns |
| A blocked Bloom filter of a quarter of the size | 13 to 15 ns | 33 to 38 ns |

Memory latency dominates, and the differences were within this machine's noise. The chosen filter is
exact under deletion, so it needs no rebuild. Repeat the comparison on a quiet machine if a profile
shows `RangeTable.invalidate`.

## Other timings

| Operation | Time |
|---|---|
| Hit, 2 KB, uniform over 2 million objects in the page cache | 1.8 µs ± 2.1 (goal 1.5) |
| Read through a full 30 MB cache, mostly a miss, an install and an eviction | 1.9 µs ± 0.8 |
| Reopening 2 million entries | 525, 421, 300, 304 ms |

The index doubles on the event loop, which stalls it once at each size. That was not measured.

## Tests that could not fail

The first Lincheck tests passed with the sequence check removed, because Lincheck does not switch
threads at off-heap accesses. `SlotMemory` exists so that a test subclass can add switch points; both
tests now fail without the check. Lincheck assumes sequential consistency, so the fences are covered
only by the stress test, on x86.

## Eviction from a full index

The index evicts the least used of eight adjacent entries. With 100 hot entries among 1,000, that kept all of
them on only 1,885 of 2,000 seeds (worst: 96), and the test passed because of its seed. Eight hot entries in a
row should be far rarer, but each eviction removes a cold neighbor, so the hot ones close up. The sample now
continues, up to 32 entries, while its best candidate has been used more than once. All 2,000 seeds then keep
all 100; the test runs 200 of them. An eviction that finds a cold entry among the first eight costs what it did.
