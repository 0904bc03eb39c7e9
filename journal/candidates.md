# Speed candidates, each by itself

Three ideas had never been built, and three changes in the product had been measured only together
with others. The prototypes are in [experiments/speed-candidates](../experiments/speed-candidates/README.md)
and ran against `d914049`.

| Candidate | Result | Verdict |
|---|---|---|
| [io_uring](#io_uring) | 29% less CPU per load on a saturated loop; no change in the workload; native heap corruption on close | Rejected |
| [Deltas](#deltas-in-votes-and-in-the-log) | 4.5 times fewer bytes in votes and logs; 5.9 µs more per write on each apply thread | Rejected for one machine or a fast network |
| [Refresh ahead](#refreshing-ahead) | 3 to 8% fewer misses per render for 3 to 18% more server loads; no visible change in latency | Rejected |
| [Compression](#compression) (in the product) | 39% fewer loopback bytes and 35% fewer disk bytes, at no net CPU cost | A clear win |
| [Bulk invalidation filter](#bulk-invalidation-filter) (`d969f7a`) | Probes of cold filters 11% faster; invisible in the workload | Small gain |
| [Huge pages](#huge-pages) (`4972a75`) | Index lookups probably 11% faster; hits through the API unchanged | Small gain at best |

## Method

Each comparison ran alternately on one 8-core AMD EPYC virtual machine on a shared host. There were three
such machines, so compare figures only within a table. Cells list the runs in order; latencies are in ms.

Workload runs are `tidemark bench` with 400 clients, three servers and a new database of 300,000
objects, with seeds from 1. Unless stated otherwise they have 25 s of warm-up, 20 s at scale 1 and 20 s
at scale 0.5, and `tidemark.pollMicros=0`, so that CPU time is work and not polling. Server cores are
the sum of the three. Every run in the tables had no violation and no failed transaction.

Scale 1 keeps about six of the eight cores busy, and the render p50 of unchanged code varied up to
threefold between runs. Counts and bytes are reliable here, but a latency change of 20% would go unseen.
Nothing was measured on 32 cores or at the score's load.

## io_uring

**Idea.** A miss costs two sends and two receives. io_uring submits those of many connections in one
system call, and a loop can poll its completion queue without any.

**Method.** The patch moves the connections between clients and servers to Netty 4.2.21's io_uring
transport (Linux 7.3), with the same polling period as epoll. `micro.TransportBenchmark plain COUNT 2000`
gives the server's CPU time per load, in µs, which includes any polling:

| Connections | Polling, µs | epoll | io_uring | io_uring, buffer ring and multishot receives |
|---|---|---|---|---|
| 100 | 0 | 10.6, 11.2, 12.4 | 8.2, 7.9, 8.1 | 14.4, 11.2, 13.3 |
| 1 | 0 | 42.0, 41.2, 38.3 | 40.0, 42.9, 42.7 | 41.7, 42.6, 48.0 |
| 1 | 100 | 20.1, 18.0, 16.2 | 22.0, 20.2, 19.6 | 22.6, 23.8, 15.9 |

We expected the buffer ring to be the fastest. It was the slowest under load, in the one configuration
tried (256 buffers of 32 KiB), so the workload ran without it:

| Scale | Variant | Client cores | Server cores | Render p50 | Render p99 |
|---|---|---|---|---|---|
| 1 | epoll | 3.20, 3.08, 3.21 | 2.63, 2.56, 2.60 | 7.12, 2.29, 7.24 | 62.6, 21.0, 62.2 |
| 1 | io_uring | 3.16, 3.08, 3.16 | 2.60, 2.60, 2.60 | 8.70, 2.63, 6.05 | 70.7, 21.0, 51.2 |
| 1 | epoll, polling 100 µs | 3.44, 3.55, 3.44 | 3.36, 3.30, 3.15 | 5.82, 7.08, 10.62 | 46.8, 53.1, 80.6 |
| 1 | io_uring, polling 100 µs | 3.58, 3.58, 3.52 | 3.17, 3.28, 3.12 | 8.69, 4.95, 7.50 | 70.2, 40.3, 63.0 |
| 0.5 | epoll | 2.41, 2.32, 2.47 | 2.36, 2.27, 2.40 | 1.93, 1.46, 2.07 | 19.7, 11.5, 19.6 |
| 0.5 | io_uring | 2.52, 2.25, 2.49 | 2.42, 2.16, 2.43 | 2.94, 1.36, 1.98 | 26.7, 10.5, 16.3 |
| 0.5 | epoll, polling 100 µs | 3.05, 2.93, 3.01 | 3.13, 3.12, 2.99 | 2.22, 1.96, 4.24 | 20.7, 25.7, 40.3 |
| 0.5 | io_uring, polling 100 µs | 3.04, 3.00, 3.08 | 3.05, 3.09, 3.03 | 2.92, 2.03, 3.43 | 31.1, 23.7, 38.7 |

**Failure.** The first workload run ended in a SIGSEGV in libc as the client's event loops shut down.
That series was abandoned, with two epoll runs (render p99 51 and 99 ms at scale 1). Of three more short
runs, two aborted on glibc's heap checks (`munmap_chunk(): invalid pointer`, `unaligned tcache chunk
detected`), each after a phase that closes its clients. With the loops left running on close, none of
the six io_uring runs above crashed, and neither did any of 38 runs on epoll. We suspect a write to freed
memory when Netty closes a ring, but did not find it.

**Verdict: rejected.** The gain needs many ready connections in each iteration of a loop. The workload's
loops at scale 1 probably have few, and a single miss is no faster. At the score's load the loops are
saturated, so the 3.3 µs per load might appear there: about 0.8 cores at the servers for 250,000 misses a
second. That is worth measuring once the crash is understood.

## Deltas in votes and in the log

**Idea.** Nine updates in ten change 5% of their object. The client sends the difference from the
version that it read, and the log holds only that.

**Method.** `DeltaBenchmark` takes 30 s of the workload's writes on 2 million objects, with its real
plans, `Payloads`, `Envelope` and `Compression`. Each delta is compressed too; creates and rewrites (14%
of writes) go whole. The server's part reads the base from the page cache, expands, patches, verifies the
checksum and compresses again. Every result equalled the envelope that is sent today, byte for byte.
All figures are means per written object; times are the thread's CPU time in µs, in three trials.

| Seed | Bytes: plain, LZ4, delta | Client, LZ4 | Client, delta | Each server, added | The same without recompression |
|---|---|---|---|---|---|
| 1 | 2,687, 1,557, 346 | 4.50, 4.41, 4.37 | 2.16, 2.09, 2.07 | 5.97, 5.84, 5.75 | 2.49, 2.48, 2.41 |
| 2 | 2,676, 1,552, 351 | 4.50, 4.63, 4.72 | 2.03, 2.10, 2.11 | 5.98, 6.07, 6.24 | 2.46, 2.43, 2.36 |
| 3 | 2,632, 1,528, 334 | 2.79, 4.27, 4.33 | 2.07, 2.03, 1.95 | 5.65, 5.72, 5.78 | 2.52, 2.44, 2.43 |

We expected the client to pay for the difference, but it saves half its time, because it compresses
less. This is the best case for deltas: the encoder compares equal offsets only, which an insertion into
a real tree node would defeat, and neither finding nor fetching the base is timed, beyond the one read.

**Verdict: rejected for one machine or a fast network.** By calculation from these figures:

- At scale 1, deltas save 11 MB/s in each log and replication stream, and cost the three servers 0.16
  cores. [Compression](#compression) removes as many bytes there, and more from the stores and replies,
  and that saves the servers only 0.19 cores. So CPU is even at best.
- The cost is serial. At scale 10 it takes 54% of each apply thread, and a re-index delays the commits
  behind it by 1.8 ms. A base outside the page cache would stop that thread for a disk read.
- Servers would have to interpret objects, and a log entry could be replayed only while its base exists.

Deltas would win where the link between servers limits commits. Each follower receives 14 MB/s of
objects at scale 1, and would receive 3.

## Refreshing ahead

**Idea.** When an often-read object is invalidated, the client reloads it at once, so that the next
render hits.

**Method.** The patch reloads a cached object whose count in the cache's frequency sketch is at least 32
or 4, with one request per batch of invalidations. "If read" also requires a read since the object's
last refresh. "Counters only" is the patch with refreshing off. Misses per render are those of read-only
transactions over the offered render rate; server loads are the OIDs that clients request.

| Scale | Variant | Misses per render | Server loads, 1,000/s | Of them refreshes | Render p50 | Render p99 |
|---|---|---|---|---|---|---|
| 1 | Unchanged |  |  |  | 2.56, 1.15, 2.38 | 29.7, 9.6, 23.1 |
| 1 | Counters only | 6.61, 6.66, 6.58 | 34.6, 34.4, 33.6 | 0.0, 0.0, 0.0 | 2.07, 1.96, 3.08 | 21.3, 17.8, 29.9 |
| 1 | 32 | 6.11, 6.06, 6.11 | 40.4, 40.8, 39.4 | 7.5, 8.7, 7.4 | 2.24, 1.14, 2.47 | 27.0, 10.9, 32.3 |
| 1 | 32, if read | 6.38, 6.46, 6.39 | 35.4, 35.3, 34.6 | 1.7, 1.7, 1.6 | 1.18, 1.44, 2.37 | 9.3, 14.8, 24.3 |
| 1 | 4, if read | 6.13, 6.17, 6.13 | 35.8, 36.4, 35.0 | 3.4, 3.5, 3.1 | 1.00, 2.32, 1.49 | 8.3, 23.2, 22.6 |
| 0.5 | Unchanged |  |  |  | 1.05, 1.02, 1.27 | 6.8, 7.1, 9.0 |
| 0.5 | Counters only | 6.45, 6.60, 6.37 | 16.4, 16.5, 16.0 | 0.0, 0.0, 0.0 | 0.93, 1.02, 1.52 | 5.9, 6.4, 18.9 |
| 0.5 | 32 | 5.84, 5.99, 5.82 | 22.9, 23.2, 22.4 | 7.7, 7.6, 7.3 | 1.21, 1.02, 1.21 | 8.7, 8.0, 11.8 |
| 0.5 | 32, if read | 6.26, 6.43, 6.20 | 16.7, 17.2, 16.7 | 0.9, 1.0, 0.9 | 0.93, 0.95, 1.12 | 5.5, 5.7, 8.8 |
| 0.5 | 4, if read | 6.01, 6.13, 5.98 | 17.4, 17.7, 17.2 | 1.9, 2.0, 1.8 | 0.97, 1.09, 1.24 | 6.3, 7.6, 9.1 |

**Verdict: rejected.** No variant removes more than about 0.6 of a render's 6.6 misses. The hot node
changes 50 times a second, while an average client renders 8 times, so most refreshes of it are
invalidated before they are read: the plain policy adds 18% to the server's loads at scale 1 and 40% at
scale 0.5. "4, if read" is the best trade, with 7% fewer misses for 4.5% more loads, but its latencies
are within those of unchanged code. Each object of this small database changes 6.7 times as often as in
the default one, and its caches are smaller, so the shares there will differ.

## Compression

**Method.** The patch makes `Compression.compress` return its argument. Bytes are those of the whole
machine, so the disk's include the client caches, which hold small objects uncompressed in both variants.

| Scale | Variant | Loopback, MB/s | Disk, MB/s | Client cores | Server cores |
|---|---|---|---|---|---|
| 1 | On | 163, 166, 160, 160 | 109, 105, 96, 101 | 3.23, 3.24, 3.17, 3.17 | 2.78, 2.65, 2.65, 2.65 |
| 1 | Off | 263, 276, 262, 259 | 156, 167, 151, 160 | 3.10, 3.10, 3.10, 3.08 | 2.89, 2.84, 2.90, 2.86 |
| 0.5 | On | 86, 83, 77, 86 | 76, 78, 63, 79 | 2.43, 2.50, 2.42, 2.38 | 2.39, 2.45, 2.38, 2.36 |
| 0.5 | Off | 135, 136, 124, 139 | 118, 132, 99, 128 | 2.35, 2.44, 2.41, 2.44 | 2.55, 2.64, 2.57, 2.60 |

| Scale | Variant | Render p50 | Render p99 | Edit p99 |
|---|---|---|---|---|
| 1 | On | 4.10, 7.77, 5.72, 5.96 | 33.8, 70.0, 51.6, 53.1 | 27.4, 57.3, 40.1, 43.8 |
| 1 | Off | 7.74, 8.92, 7.44, 5.97 | 59.8, 73.0, 60.3, 51.7 | 53.0, 60.2, 49.9, 46.0 |
| 0.5 | On | 1.74, 2.12, 1.88, 1.77 | 16.4, 22.2, 21.0, 16.0 | 18.4, 23.4, 22.2, 19.0 |
| 0.5 | Off | 2.09, 2.25, 1.97, 2.61 | 21.1, 25.0, 16.2, 28.2 | 24.5, 26.1, 17.7, 29.2 |

**Verdict: a clear win** in bytes. At scale 1 it removes 39% of the loopback's and 35% of the disk's,
costs the clients 0.11 cores and saves the servers 0.19. The render p50 was lower in seven of the eight
steps and equal in one, and the p99 lower in six, mostly by less than the spread between runs.

## Bulk invalidation filter

**Idea.** Probing 64 OIDs without branches lets their CPU cache misses overlap. `d969f7a` ran against
its parent. `CacheBenchmark.probeInvalidations`, in ns per OID, one fork each:

| Caches | Parent | `d969f7a` |
|---|---|---|
| 50, on one thread | 21.2, 12.2, 9.5, 11.6, 10.0 | 13.4, 9.9, 31.8, 13.9, 9.6 |
| 400, on eight threads (`-t 8`) | 44.2, 31.7, 37.5, 31.7, 36.8, 26.1, 38.5, 33.1 | 35.4, 28.9, 34.8, 30.5, 29.9, 28.3, 31.0, 31.1 |

The first row shows nothing, probably because 50 filters fit the CPU's cache. The benchmark omits the
commit's other two parts, the filter of pending loads and the varint decoder. The workload has them
all (20 s of warm-up, 30 s measured):

| Scale | Variant | Client cores | Render p50 | Render p99 |
|---|---|---|---|---|
| 1 | Parent | 2.98, 3.01, 2.93 | 2.08, 2.46, 2.12 | 22.7, 29.3, 27.9 |
| 1 | `d969f7a` | 2.82, 3.01, 2.98 | 1.55, 3.10, 2.83 | 15.5, 37.7, 32.0 |

**Verdict: a small gain.** With 400 caches the probes were faster in seven pairs of eight, by 3.7 ns or
11% on average. That is 0.013 cores at scale 1, far below the noise, and 0.13 at scale 10.

## Huge pages

**Idea.** Random lookups in a large index miss the TLB. `4972a75` ran against its parent, with
transparent huge pages set to `madvise`. In the last three JMH pairs, which measured for 10 s instead of
4, `AnonHugePages` was 194 MiB with the commit and 0 without, so the advice takes effect.

| ns | Parent | `4972a75` |
|---|---|---|
| `CacheBenchmark.findStartTid` | 308, 346, 304, 240, 238, 363, 266, 325 | 288, 295, 258, 296, 244, 246, 219, 289 |
| `SingleServerBenchmark --hits`, `getStartTid` | 339 360 332, 389 324 404, 368 367 328 | 346 377 365, 363 335 365, 365 357 372 |
| The same, `read` | 1723 1755 1844, 1882 1709 1947, 1813 1806 1617 | 1665 1752 1824, 1690 1752 1677, 1733 1854 1711 |
| The same, `load` | 2160 1973 2119, 2282 2140 2210, 2104 2144 2292 | 1785 2127 2236, 2040 2079 1754, 2121 2161 2193 |

Each run of `--hits` has three trials, and none had a miss.

**Verdict: a small gain at best.** The index alone was faster in six pairs of eight, 267 against 299 ns
on average. Through the API the means differ by +1%, -3% and -5%, all within the spread. The records of a
disk cache are in the page cache, which the advice does not cover, and a hit still misses the 1.5 µs
target.
