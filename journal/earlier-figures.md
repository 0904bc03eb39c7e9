# Figures of earlier code

This was the performance page until the last runs of release 0.5. None of its figures is of that release's final code, whose figures are in [Performance](../docs/performance.md).

Two [workloads](../docs/benchmark.md) model a publisher with 400 application servers. `publishing` uses typed objects and indexes, and `vandel` walks trees of plain objects
through the caches. A load of **1x** is 3,200 reading transactions and about 1,200 commits a second. A load **holds** if every p99 is within its limit:
5 ms for a page's render, 20 ms for an edit, and [a few more](../docs/benchmark.md#limits). A score needs five minutes at one load; shorter runs are called steps.

**Figures are of release 0.4 unless marked 0.5.** Release 0.5 was measured on [`publishing`](#publishing) at 8x, on [`vandel` in memory](#vandel) and on [separate hosts](#separate-hosts).

![The p99 of renders and edits against the load, for Tidemark 0.4, Tidemark 0.3 and PostgreSQL](../experiments/latency-plot/latency.svg)

In these steps of 10 s, release 0.4 holds 10x of `publishing`, release 0.3 holds 5x, and PostgreSQL 11x. On `vandel`, both releases hold 4x.
**Five minutes are harder than a step.** At 10x Tidemark then [just misses](#publishing) its limits and PostgreSQL [stalls for seconds](#peers).
The [data and the script](../experiments/latency-plot) are from one sweep of each system, run in turn on one host:

```sh
bin/tidemark bench publishing --server-count 1 --keep-going --warm-up 20 --duration 10 --scale 1,2,4,6,8,10,11,12,14   # or peers/publishing
bin/tidemark bench --keep-going --warm-up 30 --duration 10 --scale 1,2,3,4,5,6
```

## Method

- **Machine.** Unless stated, one 32-core AMD EPYC virtual machine with one disk runs the servers and 400 clients, on loopback and with default settings. Its memory was touched once beforehand.
- **Repeats.** Each row is one run unless stated, on one of several commits of its release. Near the limit, like steps differ by a factor of two or more, and hosts differ too. The journal lists the runs of [0.4](figures-0.4.md) and [0.5](speed-0.5.md) with their commits.
- **Steal time** is the cores that the hypervisor withheld. A run with more than one counts neither as a pass nor as a miss.
- **Tables.** Latencies are p99 in ms, **bold** exceeds a limit, and cores are those of the clients plus those of the servers.

## Targets

| | Target | Least | Measured |
|---|---|---|---|
| [`publishing`](#publishing), standalone | 24x, and twice PostgreSQL | Above PostgreSQL | **Not shown.** 8x held for five minutes, on an earlier commit. At 10x both systems missed, Tidemark by 6% and PostgreSQL by far |
| Its cores for each 1x | 0.9 | 1.3 | **Missed.** 2.2 at 10x. PostgreSQL: 1.9 |
| The same, three servers | 16x | 8x | **Missed.** 6x in a step. Five minutes at 8x had an edit p99 of 45 ms |
| The same, cold, three servers | 5x | 3x | **Target missed.** 3x in a step |
| The same, standalone, 250 µs round trip | 6x | 3x | **Target missed.** 3x in a step |
| [Index build; bulk load](#bulk-loads-and-index-builds), articles a second | 20,000 | 10,000 | **Target missed.** 13,278; 12,449 |
| [`vandel`](#vandel), three servers, 0.5 | 10x | 5x | **Missed.** Five minutes at 4x held in one run of two, and no lower load ran that long |
| `vandel`, cold | 3x | 1x | **Missed.** 1x held in one step of two |
| The same at 1x, render and edit p99 | 1.5 and 3 ms | As release 0.3 | **Target missed.** 2.6 and 6.4 ms. Release 0.3: 3.0 and 6.3 |
| The same at 1x, 250 µs round trip, render p99 | 5 ms | 7 ms | **Target missed.** 5.7 to 6.0 ms |
| [Beside a batch job](#flow-control) or [an operator's job](#recovery) | Every limit | The same | **Missed**, except beside `reindex` |
| [Goodput at three times the score](#flow-control), of the peak | 90% | The same | **Missed.** 57% over 60 s |
| [Updates of one object](reservations.md#one-contended-object), 3 ms round trip | 100 a second | | **Missed.** 93 a second |
| [Commit gap](#faults) at 3x: primary killed; paused | 150; 500 ms | | **Missed.** 205 to 296; 517 to 545 ms |
| [Render p99.9 around a paused primary](#faults), at 3x | 600 ms | | **Missed.** 647 and 637 ms |
| [Normal latency after a full outage](#faults) | 3 s | | 1.1 to 1.8 s after the first client serves. **Missed** on [separate hosts](#separate-hosts) |
| [Store copy; backup; restore; `verify`](#recovery), MB/s | 800; 800; 800; 1,000 | Half of the disk's rate | **Targets missed.** 473; 598; 411; 786, on a disk that sustains writes of about 420 |

Not measured with either release: five minutes cold or with a round trip, PostgreSQL cold, and the peers on `vandel`.
Those peers, cache hits and idle commits were last timed with [release 0.1](figures-0.1.md).

## publishing

```sh
bin/tidemark bench publishing --server-count 1 --scale 10 --warm-up 24 --duration 300
bin/tidemark bench publishing --scale 8 --warm-up 24 --duration 300
bin/tidemark bench publishing --server-count 1 --round-trip 250us --scale 3,6 --warm-up 16 --duration 12
bin/tidemark bench publishing --cold --articles 1000000 --cache-directory /dev/shm --scale 1,2,3,5 --keep-going --warm-up 20 --duration 13
```

| | Scale | Seconds | Render | Search | Edit | Publish | Re-index | Cores | Steal time |
|---|---|---|---|---|---|---|---|---|---|
| Limit | | | 5 | 20 | 20 | 50 | 250 | | 1 |
| Standalone | 1 | 10 | 1.7 | 2.4 | 5.1 | 4.9 | 5.2 | 2.0 + 1.9 | 0.0 |
| | 8 | 300 | 3.8 | 4.4 | 16 | 17 | 17 | 10.9 + 8.9 | 0.9 |
| | 10 | 300 | **5.05** | 5.8 | **21** | 21 | 23 | 13.8 + 7.9 | 0.7 |
| Standalone, 0.5 | 8 | 300 | 2.3 | 3.2 | 9.4 | 9.8 | 9.9 | 11.1 + 7.5 | 0.1 |
| Standalone, 250 µs | 3 | 12 | 2.9 | 3.8 | 9.1 | 9.4 | 12 | 13.3 + 6.4 | 0.0 |
| | 6 | 12 | **12** | 12 | **28** | 28 | 30 | 20.2 + 5.9 | 0.0 |
| Three servers | 6 | 10 | 3.5 | 4.3 | 9.9 | 11 | 10 | 8.1 + 12.3 | 0.1 |
| | 8 | 300 | 4.2 | 5.3 | **45** | 46 | 46 | 11.7 + 10.4 | 0.1 |
| Three servers, cold | 1 | 13 | 2.2 | 8.8 | 8.7 | 8.6 | 12 | 2.7 + 5.1 | 0.0 |
| | 3 | 13 | 2.8 | 9.1 | 16 | 18 | 18 | 5.2 + 9.7 | 0.0 |
| | 5 | 13 | 3.8 | 9.6 | **26** | 24 | 30 | 8.1 + 12.2 | 0.0 |

No transaction failed, and no answer was wrong. The five minutes at 10x checked 10.5 million answers, and ended with 528,889 articles; a transaction took 1.3 round trips and wrote 3.2 KB.
The limits fail at about 23 busy cores, with no single thread saturated: renders then
[wait for a CPU during garbage collections](cpu-scheduling.md). The clients take more CPU time than the server, and run on the same cores.

**Cold** means that each server had at least 6.1 GiB of data, and 630 MiB of caches. The servers read 7 KB for each transaction at 3x, from a disk that the
virtual machine's host may cache. With a round trip, the clients' cores include up to six of the proxy that adds the delay.

## vandel

Three servers and the default 2 million objects.

### Release 0.5

These runs are of 8a3fbeca, which still encodes deltas on the event loops, and also logs large reserved commits as deltas. The current code writes about 3 KB more for each transaction.

```sh
bin/tidemark bench --scale 4 --warm-up 120 --duration 300    # the first run continued, with --scale 4,4 --keep-going
```

| At 4x, 300 s each | Render p50 | Render | Edit | Re-index | Failed | KB written a transaction | Cores | Steal time |
|---|---|---|---|---|---|---|---|---|
| Limit | | 5 | 20 | 250 | 0.01% | | | 1 |
| First run | 0.40 | **5.1** | 13 | 95 | 0 | 8.4 | 11.0 + 8.7 | 0.0 |
| Its next five minutes | 0.43 | **6.8** | **159** | **1,535** | **0.02%** | 11.0 | 11.0 + 9.3 | 0.0 |
| Second run | 0.40 | 4.6 | 12 | 88 | 0 | 8.5 | 10.8 + 8.8 | 0.0 |

No answer was wrong in 394 million loads. A transaction takes 2.7 round trips, and the written bytes are those of the three servers together.
**A five-minute run ends before the stores merge their deltas.** When the merges began, after about 460 s, log writes took up to 290 ms for four seconds, and the slowest edit took 4.1 s. Renders stayed above their limit afterwards.
Release 0.5 writes 60% less than 0.4, which shortens the slowest edits, but its [renders and its median re-index are slower](speed-0.5.md#what-stands-in-the-way).

### Release 0.4

These cases were not repeated with 0.5. The run with a round trip has 1 million objects, and lists three consecutive steps.

```sh
bin/tidemark bench --cold --scale 1,1,2 --keep-going --warm-up 20 --duration 20
bin/tidemark bench --objects 1000000 --round-trip 250us --scale 1,1,1 --keep-going --warm-up 25 --duration 13
```

| | Scale | Seconds | Render p50 | Render | Edit | Re-index | Cores | Steal time |
|---|---|---|---|---|---|---|---|---|
| Limit | | | | 5 | 20 | 250 | | 1 |
| In memory | 1 | 10 | 0.42 | 2.6 | 6.4 | 38 | 3.4 + 4.6 | 0.0 |
| Release 0.3, after the steps of 10 s | 1 | 10 | 0.56 | 3.0 | 6.3 | 38 | 3.5 + 4.8 | 0.0 |
| Cold | 1 | 20 | | **5.6**, 4.9 | 8.8, 7.9 | 56, 57 | 4.9 + 6.9 | 0.0 |
| | 2 | 20 | | **7.3** | 16 | 99 | 9.7 + 10.0 | 0.0 |
| 250 µs | 1 | 13 | 0.99, 0.96, 0.93 | **6.0, 5.7, 5.7** | 8.9, 8.7, 9.5 | 51, 47, 68 | 12.2 + 6.3 | 0.0 |

The cold steps were ended before their check; the others had no wrong answer. Cold servers read 28 KB for each transaction.

## Peers

PostgreSQL ran `publishing` standalone, with the same generator and checks, in turn with Tidemark. [peers.md](../docs/peers.md) has its setup.

```sh
peers/publishing --server-count 1 --scale 10 --warm-up 24 --duration 300
```

| | Scale | Seconds | Render | Search | Edit | Publish | Re-index | Cores | Steal time |
|---|---|---|---|---|---|---|---|---|---|
| PostgreSQL | 1 | 10 | 1.6 | 1.9 | 3.1 | 8.3 | 11 | 0.8 + 1.2 | 0.0 |
| | 11 | 10 | 3.7 | 3.7 | 5.9 | 11 | 12 | 5.9 + 14.2 | 0.1 |
| | 12 | 10 | **5.1** | 4.7 | 9.8 | 18 | 17 | 6.0 + 15.6 | 0.2 |
| | 10 | 300 | **5.4** | 4.6 | **2,640** | **1,091** | **2,662** | 5.5 + 13.2 | 0.1 |

The five minutes directly followed those of Tidemark at 10x. **178,453 transactions failed**, or 1.4%, and no answer was wrong. PostgreSQL wrote 54 KB a transaction, 17 times as much, so the disk was probably its limit.
No lower load ran that long, so its score is unknown.

In the steps from 2x to 10x, Tidemark has the faster renders and PostgreSQL the faster edits. At 10x Tidemark's server takes 8.0 cores and PostgreSQL's 12.7, but its clients take 12.8 against 5.8.
On other hosts, PostgreSQL's steps held [9x to 14x](publishing-benchmark.md#postgresql-before-this-benchmark).

## Flow control

Each job is one unthrottled client with 96 threads, beside the fleet on three servers. **Only `reindex` leaves the fleet within every limit, and only `scan` keeps half of its rate.**
No transaction failed, no lease lapsed and no answer was wrong. Each row is one period of 8 or 10 s. [The journal](job-latency.md) has the causes and other runs.

```sh
options="--objects 300000 --size-factor 1 --cache-directory /dev/shm"
bin/tidemark bench batch $options --warm-up 12 --period 8 --jobs scan,map,upload,rewrite
bin/tidemark bench batch --workload publishing --articles 20000 --scale 3 --warm-up 16 --period 10 --jobs reindex --job-size 0.3
bin/tidemark bench overload $options --warm-up 8 --period 4 --duration 60 --score 4
```

| | Render | Edit | Re-index | The job alone, a second | Its share of that beside the fleet |
|---|---|---|---|---|---|
| Target | 5 | 20 | 250 | | 50% |
| `vandel` at 1x, no job | 3.2 | 7.5 | 68 | | |
| Beside `scan` | **6.4** | 13 | 104 | 1.3 million objects | 88% |
| Beside `map` | **5.1** | **92** | 141 | 832,000 keys | **39%** |
| Beside `upload` | 4.1 | **39** | 154 | 40 objects of 4 MiB | **41%** |
| Beside `rewrite` | 3.8 | **22** | 118 | 225,000 objects | **18%** |
| `publishing` at 3x, no job | 3.7 | 11 | 12 | | |
| Beside `reindex` | 4.2 | 12 | 12 | 5,603 articles | **40%** |

Beside all four jobs of `vandel` at once, servers with 256 MiB of heap did not exit and no transaction failed, but the p99 was **27** for renders and **534** for edits. That run was on an earlier commit.

| `overload`: 12x of `vandel` for 60 s | Target | Measured |
|---|---|---|
| Goodput, of the peak of 8,803 commits a second | 90% | **57%** of the commits, **80%** of the loads |
| Longest single commit, until saved or refused | 1 s | **1.5 s** |
| Until the last transaction ends; every limit holds from then on | 2 s | **8.6 s** |
| The servers' resident memory after 30 and 60 s | Bounded | 12,206 and 12,748 MiB |
| Render p99 while only writes run at 12x | 5 ms | **121 ms**, with all clients in one process |
| 400 empty caches at 1x | No failure; limits within 10 s | No failure; every limit holds after 4 s |

An overload of 9x for 12 s kept its goodput, with a longest commit of 0.1 s, and ended after **2.6 s**. Not measured: empty clients on data that exceeds the servers' caches, and 256 MiB of heap under overload.

## Faults

Each figure is from one or two trials, and links to its method.

| Fault | Load | Effect |
|---|---|---|
| [The primary is paused](server-choice.md#a-paused-server) | 3x, 32 cores | Commit gaps of **517 and 545 ms**, against a target of 500; render p99.9 of **647 and 637 ms** |
| [The primary is killed](server-choice.md#a-paused-server) | 3x, 32 cores | Commit gaps of **296 and 205 ms**, against a target of 150; render p99.9 of 318 and 227 ms |
| [All servers restart](server-choice.md#after-a-full-outage) | 1x, 32 cores, three trials | Every client serves 2.1 to 2.3 s after the processes start. The p99 of renders is within 50 ms 1.1 to 1.4 s after the first client serves, and that of edits after 1.4 to 1.7 s. With all processes on four cores, compilation makes that 4 to 6 s at 0.25x |
| [The primary's disk is slow or full, or it loses 5% of its packets](sick-members.md#measurements) | 1,000 edits a second, separate machines | Latency is normal within 2.5 s |
| [Power loss of one or all servers](promise-check.md#power-loss-with-map-operations) | 48 indexed writers, separate machines | No saved commit is lost. After a loss of all servers, commits resume in 15 to 30 s |

Partitions and clock jumps were last timed with [release 0.1](figures-0.1.md#faults).

## Recovery

Three servers on one disk, with the data dropped from the page cache. The disk writes up to 2 GB/s for a few seconds, and then about 420 MB/s, so a job's rate depends on what was written before it.
Each job ran twice, on different hosts. The second run was [profiled](figures-0.4.md#profiles-of-the-recovery-jobs): no job kept more than 6.3 cores busy, and no thread more than a third of one.

```sh
bin/tidemark bench jobs --modes alone --jobs verify,backup,copy,catch-up --clients 100
bin/tidemark bench jobs --modes alone --jobs backup,restore,increment,replay --objects 3300000 --backlog 160
bin/tidemark bench jobs --modes alone --jobs export,import --objects 2400000 --clients 20
```

| Job | GB | Target, MB/s | Measured | Limit |
|---|---|---|---|---|
| Store copy, from the start until it serves | 15 | 800 | **383, 473** | The disk's writes: 1,100 MB/s at first, then 436 at 99% utilization |
| Catch-up, one run | 2.3 | 10 times the rate of 1x | 15.8 times | |
| Full backup | 15 | 800 | **491, 598** | The disk's writes: 1,500 MB/s at first, then 390 at 95% |
| Restore | 9.2 | 800 | 865, **411** | The disk's writes: 420 MB/s at 99% |
| Increment, after the history had expired | 1.6 to 1.8 | 160 | **111, 94** | Neither the disk (33%) nor the CPUs (2.2 cores). It reads seven times what it writes. An exact increment was not timed |
| Replay of that increment | 1.9 to 2.0 | 500 | **384, 435** | The disk's writes, at 400 to 470 MB/s |
| `verify`, of three servers at once | 13 to 15 | 1,000 | **763, 786** | The disk's reads: 2.4 GB/s for the three, at 100% in the second half |
| Export | 12 | 800 | **483, 541** | The disk's writes, at 87 to 100% |
| Import | 12 | 500 | **240, 170** | The three servers write 630 MB/s to the one disk, at 85 to 100% |

**No job has been shown to keep the render limit beside `vandel` at 1x.** This run had only 1 million objects, and two of its rows have too much steal time to count. No transaction failed.
It predates [a fix of repeated reads](job-latency.md#operators-jobs) in `verify`.

```sh
bin/tidemark bench jobs --modes loaded --jobs copy,backup,verify --objects 1000000 --warm-up 20 --cache-directory /dev/shm
```

| Beside | MB/s | Render | Edit | Re-index | Steal time |
|---|---|---|---|---|---|
| No job | | **16** | 19 | 103 | **2.7** |
| Store copy | 133 | **15** | **22** | 106 | **1.5** |
| Full backup | 117 | **11** | 16 | 91 | 0.65 |
| `verify` | 32 | **5.5** | 15 | 67 | 0.0 |

## Large fleets

Each row is one checked run of a [scenario](../docs/scenarios.md). Those marked "busy" had 6 shared cores; [the journal](fleet-on-one-machine.md) has their commands.

| | Measured |
|---|---|
| `restart-storm --restarts 2`: 400 clients with 2 million cache entries each | All serve **3.2** and 2.5 s after the servers start, against a target of 3. No cache is discarded |
| `slow-client --objects 300000 --scale 4 --rounds 1`: clients stall for 100,000 commits | The others' edit p99 is 7.0 ms before and 5.6 during the stall. A slow client takes 0.01 MiB of a server, and serves 0.05 s after it resumes |
| `absence`, busy | One returning client verifies its cache in 0.8 to 1.5 s. 200 at once serve after 86 s |
| `hot-node` with 300 clients at 0.2x, busy | No stale read in 36 million loads |
| Four full caches of 4 GiB evict for three minutes at 0.3x, busy | No wrong answer in 17 million loads |
| 10,000 connections to one server, busy | The server takes 430 MB. All serve 11 s after it is killed |
| 300 million objects of 8 bytes, busy | The index takes 16 bytes an object, and the server 5.8 GB |
| [45 minutes of `publishing`](endurance.md) at 0.15x with 30 faults, busy | No wrong answer. **Its check for growth failed:** the minimum of sorted runs on a path rose from 13 to 17 |

## Separate hosts

Three servers of 4 cores carried `vandel` at 1x, with a tenth of its object sizes, for 2,016 client processes on 14 hosts, with TLS. The median round trip was 4.2 ms, and some hosts had
much steal time. The checker found no violation in 201 million loads. [The journal](separate-hosts.md) has the method.

| | Measured |
|---|---|
| Render p50 and p99; edit p50 and p99, in round trips | 3 and 39; 9 and 39 |
| Failed transactions | **0.16%**: 14% of the hot node's updates were refused |
| The primary loses power | A commit gap of 0.69 s |
| Uncached loads a second on 3; 4; 5; 6 servers, in thousands | 531 to 548; 717 to 721; 805 to 859; **760 to 793** |

Release 0.5 ran on three servers of 8 cores, with a round trip of 2 ms and some steal time. [The journal](separate-machines-0.5.md) has the method. No run had a violation.

| | Measured |
|---|---|
| All servers lose power under 2,016 client processes with TLS, four times | From their start, 90% of the clients serve after 4.0 to 5.2 s, and the last after 5.3, 6.2, **6.3** and **9.4** s |
| Commits a second of 420 client processes on 5 million objects, at 6x; 9x, twice | 6,600 to 6,700; **4,300 to 5,200** |
| The hot node | Takes all its updates up to 3x, and in one run at 4x, in about two round trips |
| The primary is killed at 4x | A commit gap of 0.2 to 0.4 s |

## Queries

```sh
java -cp "$(bin/build)/*" dev.tidemark.benchmark.micro.QueryBenchmark 127.0.0.1:7400 1000000
```

One thread reads the newest 20 members, from a standalone server with a 1 GiB heap. Both share 3 or 4 cores of a busy host. Keys follow Zipf's law, over 20 sections, 500 authors,
200 tags and 100,000 words. Times are medians in ms; a query takes at most one request unless stated.

| Query | 30,000 articles | 1,000,000 |
|---|---|---|
| A section after a token, cached; before a random date | 0.03; 0.26 | 0.03; 0.58 |
| Section and author; word and section | 0.35; 0.21 | 1.1; 0.74 |
| One word; all of two; all of three; any of five | 0.11; 0.16; 0.14; 0.12 | 0.16; 0.62; 2.2; 0.14 |
| A prefix of 6 words; of 148; of 3,846 | 0.37; 0.24; 0.50 | 0.42; 0.42; 0.67 |
| The widest prefix before a random date; with a section, in 4 requests | 3.1; 26 | 8.8; 56 |
| Stored count of the members, or of a section, cached | 0.004 | 0.003 |
| Stored counts of all tags | 0.14 | 0.13 |
| Distinct authors; distinct tags | 0.62; 0.16 | 0.59; 0.13 |
| Counts by section of a word's 90 or 3,000 members, in 1 or 4 requests | 0.93 | 18 to 43, in four runs |

An intersection with fewer than 20 results reads all entries of its rarest condition, so three words take longer in the larger collection. [Some other queries](../docs/queries.md#what-takes-longer-than-its-result) also take longer than their result.

## Bulk loads and index builds

```sh
bin/tidemark bench bulk --articles 400000 --server-count 1    # or 3
```

| | Articles a second | Client µs an article | Servers' µs | Servers' disk writes, KB |
|---|---|---|---|---|
| Load, standalone | 12,449 | 234 | 283 | 36 |
| Load, three servers | 11,430 | 227 | 677 | 69 |
| Build, standalone | 13,278 | 163 | 204 | 27 |
| Build, three servers | 13,228 | 163 | 472 | 43 |

## History and undo

Three servers with `-Xmx1g` and the command shared 4 cores of a host with a load average near 60. The database had 10,000 articles with 222 index entries each.
The times are those of the whole command, of which about 1 s is the JVM's start.

```sh
java experiments/undo/PublisherBatch.java SERVERS publish 0 10000          # with the class path of `classpath --testkit`
java experiments/undo/PublisherBatch.java SERVERS edit bad 10000 1 append   # or: 10000 100 erase
bin/tidemark undo --servers SERVERS --label bad
```

| The undone batch | The batch took, s | Its undo, s |
|---|---|---|
| 10,000 commits, each adding five words to an article | 7.8, 8.6, 4.7 | 4.8, 3.9, 2.8 |
| 100 commits, each erasing the text of 100 articles (2.2 million entries) | 14.8, 10.8, 8.6 | 9.8, 8.8, 8.1 |

A search of the change log takes 0.2 µs for each commit by label, and 0.4 to 0.7 µs by key or OID, from the page cache (`experiments/undo/SearchCost.java`).
On a standalone server with two such erasures undone, `history trim --keep 0s` took 9 s, and 20 s later the store had shrunk from 320 to 96 MiB.

## Blobs and garbage collection

The first of each pair includes the JVMs' warm-up.

```sh
bin/tidemark bench blobs --server-count 1 --size 2GiB --runs 2
bin/tidemark bench blobs --server-count 3 --size 1GiB --runs 2
```

| | Target | Standalone | Three servers on one disk |
|---|---|---|---|
| A plain file, MB/s | | 1,605, 1,716 | 1,568, 2,011 |
| Upload, MB/s | 500 standalone: missed | 322, 495 | 171, 143 |
| Download, MB/s | 1,000 standalone | 871, 1,351 | 732, 1,129 |
| A random range of 64 KiB, µs | | 876, 743 | 976, 755 |

Whether `vandel` at 1x keeps its limits beside a blob upload has not been measured.

Each collection ran once, with the client and the servers on 4 cores of a busy machine, and `-Xmx1g`. No live object was lost and no garbage remained.

```sh
bin/tidemark bench gc --objects 10000000 --server-count 1 --server-jvm-option=-Xmx1g
```

| 10 million live and 10 million unreachable objects of 50 bytes | Standalone | Three servers, the primary killed in the sweep |
|---|---|---|
| Objects marked a second; the target is 1 million | 3.3 million | 2.2 million |
| The whole collection, s | 20 | 40 |
| Commit p99 before and during it, ms | 22, 7 | 16, 16 |
| Slowest commit during it, ms | 25 | 143 |

With objects of 2 KB that were not in the page cache, marking read 2.1 GB in 1.3 s, and `cat` in 1.8 s.

## ZODB

One connection and one durable server shared 4 cores of a busy host, with 4,000 records of 1 KiB. Each cell is the range of three alternating runs;
[the journal](zodb-shared-memory.md#results) has more. With 400 clients, release 0.1 committed [33 to 42 times as fast as ZEO](figures-0.1.md#zodb).

```sh
cd clients/python   # with PYTHONPATH=src
python benchmarks/time_reads.py --seconds 0.4 --objects 4000
python benchmarks/compare_zeo.py --clients 1 --seconds 1 --objects 4000
```

| | ZEO | Tidemark |
|---|---|---|
| A cached `load`; an activation, µs | 6.4 to 7.1; 30 to 34 | 1.7 to 2.6; 20 to 25 |
| Opening and closing a connection, µs | 11 to 12 | **22 to 24** |
| Cold reads; warm reads a second | 2,453 to 3,179; 29,121 to 35,459 | 7,151 to 13,026; 29,875 to 41,833 |
| Adds; updates a second, in the JVM's first seconds | 243 to 371; 181 to 382 | **65 to 247; 74 to 318** |

## Each feature at two sizes

`experiments/feature-times/run` times each feature on a small input and on one ten times as large: 10,000 and 100,000 members with three indexes, 1,000 and 10,000 commits,
and blobs of 20 and 200 MB. ZODB and ZEO have half those counts. Cells are seconds, from one checked run with cold JVMs on 3 or 4 cores of a busy host, which was busier for ZEO.
A command includes 1.3 s of the JVM's start. [The journal](feature-times.md) has more rows.

| Feature | Java | Command | ZODB | ZEO |
|---|---|---|---|---|
| Single commits, one thread | 4.7; 18 | | 3.3; 30 | 2.5; 20 |
| Revisions of the most edited object | 0.14; 0.58 | 2.1; 5.2 | 0.07; 0.62 | 0.001; 0.008 |
| Commits by label | 0.08; 0.12 | 1.8; 2.2 | 0.03; 0.45 | 0.01; 0.18 |
| Undo of those commits | 0.10; 0.90 | 2.1; 3.0 | 0.70; 4.0 | 0.67; 80 |
| Update of all objects | 1.5; 5.0 | | 0.86; 9.2 | 0.68; 22 |
| Undo of that update | | 4.0; 12 | 1.8; 12 | 0.16; 1.3 |
| `subscribe` to that update | 0.43; 1.7 | | | |
| `deleteAll` of half | 0.63; 1.6 | | | |
| Blob upload | 0.20; 1.0 | | 0.45; 1.6 | 0.06; 0.56 |
| Garbage collection, or the first pack | 0.54; 0.51 | 1.3; 1.6 | 1.1; 9.1 | 0.21; 2.2 |
| `backup` | | 2.0; 3.3 | | |
| `restore` | | 1.8; 2.0 | | |
| `verify` | | 1.7; 4.1 | | |
| `export`, or `copyTransactionsFrom` out | | 1.9; 3.4 | 1.3; 14 | 7.5; 27 |
| `import`, or `copyTransactionsFrom` in | | 3.7; 7.6 | 7.5; 33 | 1.9; 15 |

## Cost of statistics and histograms

```sh
bin/tidemark bench publishing --articles 5000 --clients 40 --scale 0.15 --warm-up 25 --duration 32 --server-count 1
```

These are shares of the clients' and the server's CPU time, from async-profiler, in three alternated pairs on 3 busy cores. [The journal](diagnosis.md) has the setup.

| | Share, % |
|---|---|
| Statistics alone | 0.22, 0.17, 0.37 |
| With all histograms and the slow log | 0.74, 3.4, 0.75. The second run was overloaded, and logged 2,075 slow transactions |
| A scrape every 12 to 15 s adds | 0.7, 1.0, 1.2 |
