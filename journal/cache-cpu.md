# The CPU time of invalidations, installs and preloads

## Problem

The 400 clients take most of the CPU time of both benchmarks. One profiled run of `vandel` at 3x suggested that [pushes and preloads](popular-objects.md)
had raised their time from 580 to 700 µs a transaction, but callers' polling had changed in between too. A fleet that started at once also raised the p99 on saturated cores.

All figures are from d5905921, one server and 4 CPUs of a busy host, so they include no latencies.

## Pushes cost what they save

`vandel` at 0.4x, with 300,000 objects and caches of 4.3 MiB. One run each, not alternated. Without reports there is no push, preload or prediction.

| | Round trips a transaction | Clients' µs, by step | Server's µs |
|---|---|---|---|
| With reports | 3.3 to 3.6 | 553 (profiled), 635, 533, 522, 522 | 317 to 350 |
| Without | 5.3 to 5.8 | 553, 558, 585 | 357 to 404 |

So there is no net cost at this scale. The first step with reports, which had a backlog from the warm-up, took 925 + 518. This was not repeated at 3x or with larger caches.

## The profiles are flat

Percent of the clients' samples:

| | `vandel`, 0.4x | `publishing`, 1x |
|---|---|---|
| Socket reads, writes, polls and yields | 29 | 24 |
| Installs and eviction | 12.5 | About 1 |
| Invalidations; of which the cache's filter | 8.1; 3.4 | 5.8; 1.2 |
| Expansion; compression | 3.7; 3.0 | 0.8; 1.5 |
| Lookups | 3.2 | 1.4 |
| Scans of empty lock queues, operations and pending fills | 1.3 or more | 2.1 |

Only the last row was waste, and those scans are now skipped. Its share bounds the gain, which is below the noise of a run.

## Preloads take spare CPU time

Two changes, each covered by a scripted test. Their effect on the p99 is not measured.

- **The rate follows the server's CPU load,** from 256 MiB/s at 35% to 32 MiB/s at 60%. The lowest rate is one client's, so a single new client loses nothing.
  Feedback from the loads' latency was rejected: its mean moves only after the p99 has failed.
- **An announcement is charged when it is sent,** and settled by the next report. Before, every client that reported until the first batch was accounted for
  started at 8,000 objects a second, so the limit held only on average.

## Batched eviction did not pay

We guessed that an install waits for dependent memory misses: header, index slot, sketch. A loop of pushes, reads and installs on 200 caches of 8 MiB, two runs of three rounds,
with the [patch](../experiments/batched-eviction/README.md):

| Cumulative change | ns an install | Hit rate |
|---|---|---|
| None | 2,140 to 2,540 | 42.9% |
| Reclaim 32 KiB at a time | 1,980 to 2,280 | 42.6% |
| Reserve ahead, which saves a fence for each record | 1,990 to 2,460 | 42.6% |
| Prefetch the batch's slots and sketch buckets | 1,940 to 2,230 | 42.6% |

That saves 0.6 µs a read, and the extra misses cost 0.4 at 100 µs each. The rest is probably memory bandwidth: a log that keeps three quarters of its tail copies five bytes for each that it admits.

## Not built

- **No invalidation of uncached roots, or of new nodes.** Listeners and exports need the roots, and a client may have cached the absence of a new node's OID.
  All invalidations together are under 6% of `publishing`.
- **`KnownTids` as a ring.** Only a cluster with an ancestor has the table at all.
- **Disk admission at the second read.** What an uncached index brings already bypasses the cache, and the probation log filters the rest.
