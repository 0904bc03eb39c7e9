# Object store

## Problem

At ten times the reference load each server applies 12,000 commits and 91,000 objects a second, on
the commit path, while it serves about 100,000 loads a second and reclaims history. It must also
hold 300 million objects in at most 24 bytes of memory each, load with one disk read, and restart in
seconds. Two stores were built against one contract test.

All figures come from `ObjectStoreBenchmark` on a 32-core virtual machine that was shared with builds
and load tests (load average 4 to 75, up to 25% steal). Tail latencies vary severalfold with that.
Process CPU includes the benchmark's own generator.

## RocksDB against segments

RocksDB ran with its write-ahead log off, keys of OID and inverted TID in one column family, prefix
Bloom filters, a 2 GiB block cache and a durable queue that deletes superseded versions. It last ran
at commit `dd8adf7` and is now in `experiments/rocksdb-store`.

One million incompressible objects (2.8 GB), 20 s of history, the last 20 s of 60 s, every load
checked. **One run each**: the planned three alternations did not fit on the shared machine.

| Offered: 12,000 commits/s, 96,000 loads/s | Segments | RocksDB |
|---|---|---|
| Commits/s | 12,000 | 8,850 |
| Loads/s, 8 threads | 96,000 | 8,900 |
| Apply p50 / p99 / p99.9, µs | 3.0 / 247 / 1,311 | 17 / 1,909 / 9,962 |
| Load p50 / p99 / p99.9, µs | 5.7 / 45 / 340 | 222 / 11,076 / 25,952 |
| Process CPU, cores | 2.1 | 4.5 |
| Write amplification | 1.42 | 2.01, rising to 8 or more as it worked off its backlog |
| Peak size, GB | 9.7 | 10.2 |
| A neighbouring log's fsync p50 / p99, µs | 354 / 6,980 | 438 / 8,127 |
| First load after a crash, ms from JVM start | 1,564 | 1,171 |

| The same stores next, at 1,200 commits/s, for 15 s | Segments | RocksDB |
|---|---|---|
| Load p50 / p99, µs | 12 / 103 | 277 / 34,341 |
| Page cache evicted every second: idle uniform load, µs | 352 | 1,684 |
| Page cache evicted every second: load p50 / p99, µs | 483 / 6,750 | 293 / 3,899 |

Eviction stands in for data larger than memory; no memory limit was set. RocksDB won the last row,
but it kept its block cache, which can hold 70% of the data, while the segment store had no cache at
all. Its figures also suffer from the compaction backlog of the preceding run, and it was not tuned
further. The margins at full load are far outside the noise, so segments are the only store.

## Design of the segment store

**History on disk.** An hour of retention is 33 million old versions. A table of them would take more
than a gigabyte and would have to be rebuilt at startup, so each record points to its predecessor
instead. The price is that the compactor cannot move a superseded record: it moves only current
ones, and the emptied file waits for the horizon. A node written 50 times a second has a chain of
180,000 records an hour, which skip pointers cut to about 300 reads.

**Index checkpoints.** Writing back dirty 4 KiB pages would cost up to 1.8 GB for the 455,000
scattered updates of one interval. Replaying a journal at startup would touch the whole index. So
each page has its own chain of deltas on top of an image, is loaded at first use, and gets a new
image in rotation. At 300 million objects that rotation wrote about 8 MB/s; it now [follows the changes](server-memory.md).

**No recovery scan.** The replicated log already holds the commits after the last checkpoint. The
store therefore has no commit markers and no torn-tail logic.

**Reads.** A 2 KB `preadv2` with `RWF_NOWAIT` took 900 ns in C, and a copy from a mapping 230 ns.
A mapping cannot tell an event loop that it is about to block, and the difference is 7% of a core at
100,000 loads/s, so the system call stays. On this kernel a miss still starts the read, and half of
the cold loads completed inside the "non-blocking" call.

**Writes.** CPU seconds to write and sync 512 MiB, in C:

| Write size | New file | Overwritten file |
|---|---|---|
| 22 KB, one commit | 0.40 | 0.18 |
| 256 KiB | 0.13 | 0.06 |
| 1 MiB | 0.13 | 0.05 |

Hence the ring buffer and the writer thread. `O_DIRECT` was cheaper still (0.03 to 0.07), but the
newest versions are the ones that clients load next, so they belong in the page cache.

**Reusing files.** The first version deleted files, on the guess that reuse would save only 4% of a
core. Two stores run side by side at full load used 0.263 cores in their three background threads
without reuse and 0.170 with it; a pair without reuse differed by under 0.01. This virtual machine
also charges heavily for memory that the guest has not touched lately, which those figures omit.

**Compaction policy.** 500,000 objects, 3,000 commits/s, the last 50 s of 150 s, with an allowance of
a fraction of the live bytes plus a quarter of the history:

| Fraction | Weight of a segment's age | Write amplification | Peak size, GB |
|---|---|---|---|
| 0.4 | none (greedy) | 1.82 | 3.53 |
| 0.4 | square root | 1.76 | 3.50 |
| 0.4 | linear | 1.75 | 3.50 |
| 0.15 | square root | 2.35 | 3.55 |
| 0.8 | square root | 1.40 | 3.78 |

The surprise is that compacting harder saved no space: each emptied file waits one retention period,
so faster compaction means more waiting files. Total space is lowest near garbage of
`sqrt(live * history)`, and the allowance now has that term. Age weighting gains 3%.

## Object count

The store alone, reopened after a crash, with objects of 8 bytes (`ObjectStoreBenchmark DIRECTORY COUNT 0 0 0`).
The benchmark counts read calls.

| Objects | Process memory | First load after JVM start | Whole index loaded | Uniform load |
|---|---|---|---|---|
| 3 million | 126 MB | 0.40 s | 0.5 s | 1.4 µs, one read |
| 30 million | 559 MB | 0.35 s | 0.5 s | 2.0 µs, one read |
| 300 million, machine overloaded | 4,959 MB | 0.40 to 1.5 s | 7 to 15 s | 8 µs, one read |
| The same, page cache evicted | 4,938 MB | 0.57 s | 7 s | 278 µs, 4,127 bytes from disk |

## Not done

- A damaged index file is not rebuilt from the segments; the server is refilled from a peer.
- Nothing scrubs cold segments. Damage is found when a record is loaded.
- Power loss is tested by damaging everything written after a checkpoint, and the order of syncs,
  rename and deletions was read from `strace`. The unit tests would not notice a missing sync.

## Scrubbing

A damaged record was repaired only when someone loaded it, so damage to cold objects could accumulate on all
servers. Reading whole segments would be sequential, but would also read garbage, need its own parser and repair
path, and race with compaction. The scrubber instead loads each current version through the repairing store, so
it checks exactly what a client's load would. It is paced to 1 MiB and at most 256 reads a second. It reads
through the page cache, so it checks the disk only for what is not resident; damage beneath a resident page is
found in a later pass or by the load that next reads it. Its effect on latency was not measured.
