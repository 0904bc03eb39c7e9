# Measuring release 0.4

Every earlier figure came from data that fits in memory, and no run had a round trip of 250 µs. Measuring both exposed five faults of the measurement itself.

| Fault | Evidence | Remedy |
|---|---|---|
| The generator's heap was first touched during the load | `clear_page_erms` took 2.75 of its 9.6 cores at 3x | `-XX:+AlwaysPreTouch` |
| The virtual machine's memory was first touched during the load | Steal time of 0.4 to 10 cores. On the next machine, with 110 GiB touched first, it was at most 0.2; some later runs still had up to 4 | Touch the memory before a series |
| One proxy thread a port queued replies behind invalidations | With three shared threads a loop took 100 µs on average, and the render p99 was 14.5 ms; with six, 24 µs and 11.3 ms. Yielding changed nothing, which refuted the guess that woken threads displace the proxy | One thread for every five cores. The kernel had no `netem` |
| 400 clients' caches shared the cold servers' disk | They wrote 173 KB a transaction. The render p99 was 200 ms, against 5.0 on a later commit with the caches in memory | `--cache-directory` |
| The profiler | A profiled `vandel` at 3x took 678 µs of the clients and had a render p99 of 5.2 ms. That was wrongly blamed on pushes; unprofiled, 4x had about 600 µs and 3.5 ms | Take no score from a profiled run |

PostgreSQL's generator had ZGC, and Tidemark's Shenandoah. Both now get the same options. Steal time spoiled the one direct comparison of the two.

## Cold servers

A memory cgroup limits the heap and the page cache together. So the heap is fixed and resident, and a thread keeps the limit at the server's other memory plus the
page cache's share. The store's size includes garbage, so it is divided by 1.4 first, and the caches on the heap are subtracted. Only cgroup version 1 was available
to test. PostgreSQL's cold mode has run only with 40,000 articles.

## What sets the scores

Before sorted runs, `publishing` failed at 5x with the apply thread at 0.76 cores. Beside `reindex` it collapsed on the primary's commit loop instead: that went from
0.19 to 0.73 cores, of which `LockTable.grantCandidates` took 0.50, validating blocked votes again. Sorted runs take no key locks, and the collapse is gone.

At 10x no serial thread is near saturation (apply 0.41, commit 0.30), and no Java method of the clients exceeds 0.2 cores. Of 24 busy cores, 5.5 poll, and the clients'
socket calls take 2.2. Variants of the clients' polling did not differ beyond the noise. The clients' 305 µs a transaction, against PostgreSQL's 140, is the largest gap.

## Runs

Latencies are p99 in ms: render, edit. Cores are clients + servers. Steps lasted 10 to 13 s unless stated. "Profiled" had async-profiler at 10 ms in every JVM.

| Commit | Run | Steps |
|---|---|---|
| 76f51975 | `publishing` standalone, profiled, memory untouched | 3x: 22.5, 38; 10.7 + 7.3; steal 1.3 |
| | `vandel`, 1 million, the same | 2x: 4.5, 17. 3x: 12.9, 18; steal 1.0 |
| | The same at 250 µs, one proxy thread a port | 1x: 22, 17; steal 1.0. 2x: 139, 75 |
| | `publishing` at 3x on three servers, profiled | 9.6, 40; steal 0.7. The job's process did not start with the profiler loaded twice |
| | PostgreSQL, generator on ZGC | 9x: 6.2, 13. 12x: 207, 438. 14x: 829, 345; steal 1.7 to 3.1 |
| | PostgreSQL, generator on Shenandoah, heap untouched | 9x to 14x collapsed; steal 9.7 to 10 |
| e27613c2 | `publishing` standalone, profiled | 3x: 2.0, 13; 6.3 + 7.1. 5x: 2.9, 35; 9.5 + 9.0; apply 0.76 cores |
| | `publishing` at 3x beside `reindex`, profiled | 10, 7,889; conflicts 30%; over 3,000 refusals; the job alone 685 a second, beside 32% |
| | `vandel`, 1 million | 2x: 2.8, 7.5. 3x: 3.0, 8.7. 4x: 3.9, 9.5; 10.4 + 9.9. 5x: 10.5, 13; 14.1 + 10.1 |
| | `vandel`, 500,000, 250 µs, 1x | 3 relays: 14.5, 10; yielding 14.7, 14. 6 relays: 11.3, 9.1; yielding 11.4, 9.3 |
| | `vandel` cold, clients' caches on the disk, profiled | 0.5x: 200, 414 |
| e9ec7327 | `publishing` standalone, profiled | 4x: 2.6, 11. 6x: 2.2, 9.3. 8x: 4.8, 17. 10x: 10.2, 27; 14.8 + 9.4; apply 0.41 cores |
| | `vandel`, 1 million, profiled | 3x: 5.2, 13; 8.9 + 9.4 |
| | `vandel`, 1 million, 250 µs | 1x: 6.0, 8.9; 5.7, 8.7; 5.7, 9.5 |
| | `publishing` at 3x beside `reindex`, profiled | 5.8, 102; conflicts 2%; the job alone 3,975 a second, beside 85% |
| Polling variants | `vandel`, 500,000, 20 steps of 8 s at 5x | Render 8.8 to 747; re-index up to 6.6 s, with refusals for contended objects |
| | `vandel`, 1 million, 20 steps of 4 s at 4x, unchecked | 9 held; render 2.7 to 17; steal 0.1 to 2.9 |
| | `publishing` standalone, 15 steps of 4 s at 8x, unchecked | All held; render 0.9 to 4.6 |
| bcc124bb | `vandel` cold, clients' caches in memory, unchecked | 0.5x: 5.0, 7.5. 1x: 5.2, 7.8. 2x: 13, 23 |
| | `vandel`, 1 million, caches in memory, unchecked | 3x: 4.6, 15. 4x: 6.4, 18. 5x: 110, 174. 6x: 507, 716; steal 0.9 to 1.8 |
| | `bench bulk`, 400,000 | Load 12,449 and build 13,278 a second; three servers 9,253 and 11,455 |
| A fixed job share | 67%, periods of 4 s | `scan` 5.3, 12; `rewrite` 5.1, 80; `upload` 4.7, 48; `map` 7.6, 246. Shares 89, 77, 41, 120% |
| | 25% | 5.4, 14; 3.6, 19; 3.6, 42; 5.6, 57. Shares 92, 28, 23, 83% |
| d5905921 | `publishing` standalone | 10x: 3.1, 17. 12x: 123, 172; steal 1.4 |
| | PostgreSQL, generator on Shenandoah, 30 s | 9x: 3.0, 4.9. 12x: 4.8, 12, but publish 751. 14x: 17, 814 |
| | `publishing` cold, three servers | 1x: 2.2, 8.7. 2x: 1.8, 8.7. 3x: 2.8, 16. 5x: 3.8, 26. The load of a million articles took under 118 s |
| | `publishing`, three servers | 6x: 7.7, 32; steal 4.0, so it does not count |
| | `publishing` standalone, 250 µs | 3x: 2.9, 9.1. 6x: 12, 28 |
| 58ffd4f3 | `publishing` standalone, 300 s | 8x: 3.8, 16; 10.9 + 8.9; steal 0.94 |
| | `vandel`, 2 million | 1x: 2.7, 7.0. 3x: 2.5, 9.8. 4x: 3.9, 17 |

## Later runs

Each group of rows shared a host. `vandel` has three servers and 2 million objects. Runs of `vandel` with longer steps than 15 s were not checked. [Variants of scheduling](cpu-scheduling.md) have their own entry.

| Commit | Run | Steps |
|---|---|---|
| e5d5767e | `publishing` standalone, profiled, 18 s | 8x: 1.6, 10. 10x: 8.0, 22; 13.2 + 9.5 |
| | `vandel`, profiled, 15 s | 1x: 2.5, 6.8. 5x: 6.7, 22 |
| | `vandel`, 15 s | 1x: 2.4, 6.4. 4x: 2.8, 13. 5x: 4.8, 18 |
| | The same on db585327 | 1x: 2.8, 30. 4x: 4.1, 10 |
| | The same with [more overtakes](reservations.md#re-indexes-that-overlap) | 1x: 2.2, 5.7. 4x: 2.7, 12. 5x: 19, 45 |
| eb0224a9 | `vandel`, 180 s | 5x: 10, 48; steal 0.3, and 1.6 to 2.7 for 20 s |
| fffc5d73 | `vandel`, 135 s; then with [deltas from 384 bytes](patches.md#smaller-objects) | 5x: 6.8, 65; then 34, 79; steal 0.4 and 0.3 |
| | `vandel` cold, clients' caches on the disk, 20 s | 1x: 5.6, 8.8; 4.9, 7.9. 2x: 7.3, 16. The caches wrote at most 3 KB a transaction |
| 933850eb | Jobs alone | Import 240 MB/s; backup of 9.2 GB 447; restore 865; increment 111; replay 384 |
| c78fb8d9 | `verify` of 13 GB, alone; beside 1x | 763 MB/s; 18 MiB/s, until our timeout ended the run. The disk wrote 270 to 370 MB/s, probably most of it for 400 caches of 76 MiB |
| | `publishing`, three servers, 5 s, with switches for scheduling | 8x: 8.3, 1,043; 15, 3,547; with callers that park 4.4, 15 |
| After 14def662 | `vandel`, 105 s, 8 client loops; before it, deltas from 1,024 bytes | 5x: 15, 115, with steal 0.4; 1,275, 1,573, with steal 4.0 |
| | `vandel` at 5x, 31 s: 8 loops; 32 loops and unlimited spinning; 16 loops | 405, 444, with steal 5.6; 7.2, 64, with steal 0.1; 15 to 88 a period, with steal up to 5.5 |
| | Jobs alone, 15 GB | Backup 491 MB/s; copy 383; catch-up 15.8 times the rate of 1x |
| After 53829340 | `vandel` at 5x, 26 s: 8 loops; 16 loops | 97, 105, with steal 2.4; 35, 445, with steal 0.6 and a slow disk |
| | Jobs beside 1x, 1 million | Copy 133 MB/s; backup 117; `verify` 32 |
| | `publishing` standalone, 30 s, 16 loops | 12x: 4.4, 18; 13.8 + 9.8 |

**The disk sets the score of `vandel` once the CPUs do not.** In the run of 180 s, periods of 5 s with a mean disk write of 0.1 to 0.2 ms mostly had an edit p99 of 10 to 15 ms. About every 35 s the mean rose to 0.4 to 2 ms, and
the p99 to 20 to 120. At 5x the logs write 233 MB/s, new versions 163, compaction 39 and rising, the clients' caches 32, and checkpoints 22.
We had expected the re-indexes' reservations to be the limit, as with 500,000 objects; with 2 million they queue only when something else is slow.

Of the clients' 12.9 cores at 5x, yields took 1.8, socket calls 2.4, `epoll` 0.7, the carriers' pool 1.2, and the cache's index and sketch about 1.9. No Java method had more than 0.43.

**`verify` ran at about the throttle's lowest rate beside the load**, also with the caches in memory and no steal time. The cause was not found.

## The last runs

Each group shared a host. Every run was checked, with no violation. Cells are the p99 of renders / edits. [The limit on waiting callers](cpu-scheduling.md#the-limit-on-waiting-callers) has its own table.

| Commit | Run | Steps |
|---|---|---|
| db585327 | `vandel`, 10 s | 4x: 14 / 105. 5x: 31 / 33, 33 / 36; steal 1.3 to 2.6. 1x: 2.9 / 11 |
| 10866438 | `publishing`, three servers, 10 s; the last two steps with other limits on waiting callers | 6x: 3.5 / 9.9. 8x: 31 / 81, 3.7 / 22, 3.7 / 13, 8.6 / 3,041 with 8,980 failures, 2.7 / 11. That congestion was fixed by 196e43c0 |
| 4b068252, db585327, PostgreSQL | The sweeps of the plot | `experiments/latency-plot/steps.csv`; steal at most 0.6 |
| 71a8b1a7 | `publishing` standalone, 7 s, at 11x, 11x, 12x, 12x, 13x | 6.3 / 21, 4.3 / 13, 12 / 41, 11 / 37, 41 / 112; steal 0.3 to 0.6 |
| | The same with `-XX:ConcGCThreads=2` on the server | 4.7 / 19, 6.4 / 27, 15 / 38, 6.7 / 24, 5.5 / 19; steal 0.3 to 0.7 |
| | Three servers, at 8x, 8x, 10x, 10x | 8.2 / 30, 5.3 / 19, 14 / 64, 8.1 / 24; steal 0.2 to 0.6 |
| | The same with that option | 14 / 43, 6.7 / 25, 32 / 82, 26 / 66; steal 1.5 to 3.5, so it does not count |
| 36f9ba86 | `publishing` standalone, 300 s | 10x: 5.05 / 21.1; steal 0.7 |
| | PostgreSQL, 300 s | 10x: 5.4 / 2,640, with 178,453 failures; steal 0.1 |
| | `vandel`, 300 s | 4x: 3.0 / 42; the hot node's updates 221; steal 0.0 |
| | `publishing`, three servers, 300 s | 8x: 4.2 / 45; steal 0.1 |
| | `bench batch`, and `bench overload` at 12x for 60 s | [Published](earlier-figures.md#flow-control). Goodput was 57%, where 9x for 12 s had 135 and 141% on earlier commits. The cause was not traced |

We chose the scales of the five-minute runs from the steps, and all four were too high. So this commit has no score, and each run was made once. It predates the fix of bug 652.

Two collector threads held one step of five, as did the default. They may help at 12x and 13x, but one pair does not show that, so the launcher is unchanged.

## Profiles of the recovery jobs

4134d22f, with async-profiler at 20 ms in every JVM, and the counters of the disk and of each thread read once a second. We had suspected a serial thread in the store copy. There is none:
every job that writes much runs fast until the disk's burst ends, and then at the disk's sustained rate. `dd` wrote six files of 4 GB at 0.7 to 2.2 GB/s, and read 2 GB/s.

| Job | MB/s | Disk reads; writes, MB/s | Writes in MB/s / utilization in %, over time | Busy cores | Largest methods, in cores |
|---|---|---|---|---|---|
| `verify` | 786 | 2,413; 0 | Utilization 10, 31, 72, 86, then 96 to 100 | 6.3 | `Compression.expand` 0.90, `DeviceReader.readBytes` 0.39 |
| Backup, 15 GB | 598 | 600; 603 | 427/31, 1,518/87, 971/91, 394/96, 384/96, 387/95, 390/95 | 3.7 | Socket transfers 0.34, file reads 0.20 |
| Backup, 9.2 GB | 709 | 736; 739 | Idle for 3 s, then 339/59 to 1,461/86 | 5.3 | Socket transfers 0.42, file reads 0.26 |
| Store copy | 473 | 527; 536 | 129/26, 684/56, 1,102/79, 607/97, 437/99, 436/99, 416/86 | 4.2 | `Segment.readFile` 0.52, socket transfers 0.32 |
| Restore | 411 | 403; 403 | 334/43, then 397 to 433 at 99 | 1.2 | File writes 0.13 |
| Increment | 94 | 653; 93 | 82 to 146 at 24 to 30 | 2.2 | `Segment.readFile` 0.14; one server task has 0.33 |
| Restore with replay | 681; replay 435 | 699; 693 | 573/30, 2,135/99, 453/100, 406/99, 404/100, 450/70, 469/23 | 2.3 | File writes 0.15 |
| Export | 541 | 296; 530 | 321/67, 461/89, 303/87, 540/100, 491/93, 1,317/73 | 3.3 | Writing parts 0.22, socket transfers 0.22 |
| Import | 170 | 172; 629 | 385/52, 574/100, 563/97, 1,207/85, 609/96, 549/97, 692/90 | 4.3 | `Compression.compress` 0.22 |

The increment saturates nothing, so it probably waits for one request after another; that was not traced. The run of export and import had 0.3 cores of steal time on average.

## Before sorted runs and pushes

### 5fd83e5e against 0.3

0.3 and 0.4 ran alternately, with seeds 71 to 73 and at most
0.2 cores of steal time. No transaction failed, and the checkers found no violation. Latencies are in ms.

```sh
bin/tidemark bench --objects 200000 --scale 2 --warm-up 14 --duration 10 --seed 71
bin/tidemark bench publishing --server-count 1 --articles 20000 --scale 3 --warm-up 16 --duration 10 --seed 71
```

| | 0.3 | 0.4 |
|---|---|---|
| `vandel` at 2x, render p99 | 14, 3.2, 2.8 | 3.9, 2.8, 3.6 |
| Edit p50 | 2.2, 2.3, 2.0 | 2.2, 2.1, 2.4 |
| Edit p99 | 27, 8.9, 7.6 | 10, 8.7, 9.5 |
| Cores of the servers | 8.1, 8.1, 7.6 | 8.4, 8.2, 8.3 |
| Cores of the clients | 6.6, 6.0, 5.5 | 6.3, 5.7, 6.4 |
| `publishing` at 3x, render p99 | 1.8, 1.8, 2.1 | 2.3, 1.9, 1.9 |
| Edit p50 | 2.9, 2.7, 3.0 | 2.7, 2.4, 2.7 |
| Edit p99 | 10, 8.9, 11 | 10, 8.8, 9.1 |
| Cores of the server | 7.5, 7.3, 7.6 | 7.3, 7.1, 7.3 |
| Cores of the clients | 6.2, 5.9, 6.5 | 6.4, 6.1, 6.5 |

A standalone server has no peer to repair a damaged map node, so it writes each node to a [mirror](../docs/storage.md#node-mirror) too.
Each batch also makes a second synchronous write. Replicated clusters do none of that.

### Flow control

**The latency limits are missed beside every batch job and under overload.** Each row is one short run on three servers, which shows large
effects only. No server exited, no lease lapsed beside a job, and the checkers found no violation. [The journal](flow-control-measurements.md)
has the causes and the runs of 0.3. **Bold** misses a target, and a row in parentheses had over one core of steal time.

```sh
bin/tidemark bench batch --objects 300000 --size-factor 1 --warm-up 8 --period 5
bin/tidemark bench batch --objects 300000 --size-factor 1 --warm-up 3 --period 3 --concurrent --server-jvm-option=-Xmx256m
bin/tidemark bench batch --workload publishing --articles 20000 --scale 3 --warm-up 12 --period 5 --jobs reindex --job-size 0.3
bin/tidemark bench overload --objects 300000 --size-factor 1 --warm-up 6 --period 4 --duration 12 --score 3
```

| The fleet's latency in ms | Render p99 | Edit p50 | Edit p99 | Re-index p99 | Failed | The job's share of its rate alone |
|---|---|---|---|---|---|---|
| Target | 5 | | 20 | 250 | 0.01% | 50% |
| `vandel` at 1x, no job | 4.0 | 2.2 | 8.3 | 52 | 0 | |
| Beside `map` | **12** | 18 | **184** | **1,540** | 0 | 106% |
| Beside `rewrite` | **16** | 14 | **123** | **531** | 0 | 79% |
| (Beside `upload`) | 17 | 24 | 325 | 823 | 0 | 46% |
| Beside `scan` | **22** | 4.4 | **41** | **465** | 0 | 212% |
| Beside all four, with 256 MiB of heap | **110** | 122 | **1,405** | **2,163** | **1,209** | 79 to 157%; **65** of `map` failed |
| (`publishing` at 3x beside `reindex`) | 39 | 1,987 | 5,747 | 5,947 | 6,244 | 21%; 1,193 failed |

One commit of `map` takes about 30 ms to apply, and later commits wait for it. `rewrite` and `upload` saturate the disk, which the three servers share.
`publishing` collapsed beside `reindex` and `map` in earlier runs without such steal time too; its other jobs were not measured on this release.

### publishing in release 0.2

A standalone server, in three runs with at most 0.3 cores of steal time. No transaction failed, and the checker found no violation.
Latencies are p99 in ms. The first run exceeded a limit at 3x, and so ended there.

```sh
bin/tidemark bench publishing --server-count 1 --scale 3,4,5 --duration 20
```

| Scale | Render | Search | Edit | Publish | Re-index | Cores used |
|---|---|---|---|---|---|---|
| Limit | 5 | 20 | 20 | 50 | 250 | |
| 3 | **7.4**, 1.8, 1.6 | 9.8, 2.3, 2.1 | 14, 7.9, 7.6 | 16, 8.9, 8.5 | 18, 12, 9.8 | 14, 13, 13 |
| 4 | 1.8, 1.9 | 3.2, 2.6 | 13, 12 | 13, 15 | 16, 30 | 15, 15 |
| 5 | 2.2, 2.0 | 4.2, 2.5 | 12, 12 | 12, 12 | 15, 14 | 17, 18 |

One run with `--scale 3 --duration 300` held every limit, with 0.4 cores of steal time: render 2.9, search 4.3, edit 13, publish 14
and re-index 16. It ended with 231,547 articles and 57 million index entries, and no violation in 3.3 million answers.

In earlier runs with other JVM options, commits queued at 6x behind the thread that applies them. Release 0.1 holds no step from 0.1x.
[The journal](publishing-benchmark.md) has those runs and the profile.

### vandel in release 0.2

Three servers ran alternately with those of release 0.1, each time with a new database of half the default size. Each cell lists
seeds 71 to 73. No transaction failed, and the checker found no violation. Latencies are in ms, and **bold** exceeds a limit.

```sh
bin/tidemark bench --objects 1000000 --scale 1,4 --keep-going --warm-up 20 --duration 21 --seed 71
```

| | Limit | 1x | 1x, release 0.1 | 4x | 4x, release 0.1 |
|---|---|---|---|---|---|
| Render p50 | | 0.56, 0.55, 0.57 | 1.13, 1.01, 0.95 | 0.61, 0.52, 0.50 | 1.87, 1.87, 1.45 |
| Render p99 | 5 | 3.4, 3.1, 3.0 | **6.6, 5.6, 5.3** | **8.8, 5.5**, 4.3 | **19, 19, 12** |
| Edit p99 | 20 | 7.1, 5.9, 5.7 | 5.9, 4.9, 4.6 | 16, 9.6, 9.4 | **21**, 19.8, 13 |
| Re-index p99 | 250 | 59, 40, 34 | 35, 34, 32 | 112, 63, 64 | 111, 95, 67 |
| Visibility p99 | 50 | 30, 30, 30 | 9.7, 9.7, 9.6 | 29, 29, 29 | 12, 11, 11 |
| Conflicts, % | | 3.5, 3.3, 3.1 | 2.2, 2.0, 1.9 | 4.6, 4.3, 4.2 | 4.6, 4.5, 3.9 |
| Cores used | | 8.1, 8.0, 7.9 | 12, 12, 12 | 22, 21, 21 | 23, 23, 23 |
| Steal time, cores | 1 | 0.01, 0.00, 0.00 | 0.02, 0.03, 0.03 | 0.17, 0.05, 0.04 | 0.91, **1.02**, 0.23 |

Renders are faster than in 0.1. At 1x, edits have a longer tail and conflict more often, probably because servers now
gather invalidations for [longer](../docs/configuration.md#keys). With the default 2 million objects, 3x held in one step of 16 s.
[The journal](server-request-path.md) has that run, the profile and the designs that were compared.
