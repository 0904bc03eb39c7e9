# The figures of release 0.1

The commands are those of commit 4bc15b7, where `bin/score` pinned threads and chose heaps and polling.
[docs/performance.md](../docs/performance.md) has the current figures, with default settings.

## Targets

| | Target | Measured |
|---|---|---|
| [Score](#score), three servers | 10x; at least 3x | 4x in three runs of three, and 5x in two of three. **Missed** for 10x: at 5x the one disk that the servers share is at its limit |
| The same, one server | | 8x, in three runs of three |
| [Against peers](#peers) | 2x the best | Completed loads 2.1 to 2.4x, peak commits 2.1 to 2.4x, render p99 at 1x 3.3 to 3.7x. **Missed** for the edit p99 at 1x: 1.0 to 1.2x |
| [ZODB](#zodb) against ZEO | 10x its commits at 400 clients; only cache reads slower | 33 to 42x. **Missed** for one client's add commits in one run of three, which were 6% slower |
| [At 1x](#against-the-baseline) | Render p99 3 ms, edit p99 5 ms | Render 1.6 to 2.1 ms, in steps of 12 s. **Missed** for edits: 5.2, 30 and 51 ms, right after the population |
| [Cache hit](#hits-and-misses), 2 KB, 2 million entries | 1.5 µs | **Missed:** 1.55 to 2.2 µs in place, 1.7 to 2.4 µs copied |
| [Decoded object](#typed-objects) | 100 ns | 96 ns, the median of three runs; one **missed**, at 130 ns, as did all with a record of 1 MiB (120 to 169 ns) |
| [Miss](#hits-and-misses) | 1.3x a bare round trip | 0.55 to 0.80x, in 12 trials |
| [Small commit](#idle-commit), idle, three servers | 2x the floor | **Missed:** 3.7x, the median of nine machines (2.7 to 6.7x). With longer polling, 2.6x (1.7 to 3.6x) |
| [Hot node](#hot-node) | No stale read; visibility p99 50 ms | None; 15 to 20 ms |
| [Restart](#restart-storm) after `kill -9`, 400 clients with 2 million entries | Serving in 5 s, 1 s of it verification; 99% of entries kept | 1.7 to 2.0 s, first to last client within 0.15 s; 100% in the runs that compare entries, with 200 such clients or 400 smaller ones |
| [Client away](#absence) for an hour | Verified in 2 s; 99% of entries kept | 0.4 to 1.9 s in seven returns of nine. **Missed** in two, at 2.2 and 2.5 s, each the first return to its server; 100% |
| [Client stalled](#slow-client) for 100,000 commits | Others' p99 within 10%; 1 MiB; caught up in 1 s | Median change -18% to +2% in five runs of six, and **missed** in one, at +28%, on a busy host; memory within the noise of 1 MiB, 0.57 MiB in a longer stall; 0.08 to 0.23 s |
| [Primary killed](#failover) at 3x | Commit gap 1.5 s; standbys' clients keep reading | 0.28 to 0.39 s, and 0.47 to 0.85 s on separate machines; their longest load took 93 ms |
| [Objects](#object-count) | 300 million; one disk read per load; 24 bytes of memory each | 300 million of 8 bytes; 1.03 read calls; 17 bytes, and 22 after a bulk load |
| [Clients](#clients-on-separate-machines) | 4,000, with read replicas | 4,000 get correct answers at 1x, with up to six replicas and a render p99 of 0.25 to 0.35 s on a tunnelled network. Writers of contended objects queue there, and up to 0.09% of the transactions time out: two runs of four **miss** the limit of 0.01%, as longer ones would |

Unless a section says otherwise, each run had one 8-core AMD EPYC virtual machine with 32 GB of
memory, ext4 and Java 25, with servers and clients over loopback. A range covers three runs, often on different
machines. The hosts were shared, and such machines differed up to twofold, so compare figures only within a table.
All figures are for the servers, clients and workloads of commit 4f127bd.
The commands use this function:

```sh
run() { java --enable-native-access=ALL-UNNAMED -cp "$(bin/build)/*" "dev.tidemark.benchmark.$1" "${@:2}"; }
```

## Score

The servers and 400 clients share one virtual machine with 32 AMD EPYC cores and one disk. `bin/score` is
`tidemark bench` with fixed heaps, ZGC, polling and pinned threads for such a machine. Each run starts with
a new database of 2 million objects and measures 300 s. The table lists every such run of the current
code. The failed share was 0.000%, and the checker found no violation.

```sh
bin/score --scale 4 --duration 300 --seed 51
bin/score --scale 8 --duration 300 --seed 66 --server-count 1 --set network.event_loops=6
```

Latencies are p99, in ms, and **bold** exceeds a limit. Seeds from 61 ran on a second machine.

| Servers | Scale | Seed | Loads/s | Commits/s | Render | Edit | Re-index | Visibility | Disk, GB |
|---|---|---|---|---|---|---|---|---|---|
| Limit | | | | | 5 | 20 | 250 | 50 | 60 |
| 3 | 4 | 51 | 318,732 | 4,653 | 2.6 | 8.6 | 39 | 25 | 55 |
| 3 | 4 | 52 | 318,756 | 4,655 | 3.0 | 9.2 | 43 | 25 | 55 |
| 3 | 4 | 53 | 319,172 | 4,646 | 3.3 | 10 | 47 | 25 | 55 |
| 3 | 5 | 62 | 398,273 | 5,793 | 2.8 | 10 | 43 | 25 | 59 |
| 3 | 5 | 63 | 398,998 | 5,806 | 3.1 | 9.5 | 45 | 25 | 59 |
| 3 | 5 | 65 | 398,485 | 5,798 | 3.0 | **67** | **5,374** | 25 | 59 |
| 1 | 5 | 54 | 398,903 | 5,801 | 2.9 | 7.2 | 33 | 25 | 29 |
| 1 | 7 | 61 | 558,345 | 8,108 | 3.6 | 5.2 | 36 | 25 | 32 |
| 1 | 8 | 66 | 637,586 | 9,242 | 3.5 | 4.4 | 34 | 25 | 34 |
| 1 | 8 | 67 | 637,392 | 9,250 | 4.7 | 7.6 | 41 | 25 | 34 |
| 1 | 8 | 68 | 637,324 | 9,258 | 3.5 | 4.2 | 33 | 25 | 34 |
| 1 | 9 | 64 | 717,254 | 10,404 | **5.6** | 6.7 | 45 | 25 | 35 |

With three servers at scale 4, the median render took 0.42 to 0.50 ms and the median edit 1.7 to 2.1 ms. 72% of the loads
were hits, and 2.5 to 2.7% of the writing attempts conflicted. Each run had one or two periods of 5 s with an edit p99
above 20 ms, at most 39 ms. The [plot](#peers) shows latency against load.

For seeds 51 to 54, a random memory read took 140 to 220 ns, and the cores waited for the host's for 34 to 59 s a run.
96 GiB of the new machine's memory were touched once beforehand, to keep the host's page faults out of the runs. The second
machine waited for 29 to 218 s a run. Seed 65's slow edits came in its first 30 s. On a host that withholds more CPU time, or has a slower disk, the same load misses the limits.
[journal/speed.md](speed.md#why-not-10x) has those runs.

## Against the baseline

The baseline is commit 1a974a6, before the work on tail latency ([journal/speed.md](speed.md)). It ran
alternately with the current code on one 32-core machine, each with its own `bin/score`, so the difference
includes thread settings and pinning. No transaction failed, and the checker found no violation.

```sh
bin/score --scale 1,3,5,7 --keep-going --warm-up 12 --duration 12 --seed 21   # and 22, 23
# Flat: --seed 24 --read-skew 0.9 --write-skew 0.5 --size-factor 0.5
# Steep: --seed 25 --read-skew 1.3 --write-skew 0.65 --size-factor 2 --objects 1000000 --scale 1,2,3,4
```

Each latency is a p99 in ms, baseline → current, and **bold** marks one that became over 20% slower. CPU wait
is the time for which the machine's cores waited for the host's, summed over a run.

| Workload | Scale | Render | Edit | Re-index | CPU wait, s |
|---|---|---|---|---|---|
| Seed 21 | 1 | 3.4 → 1.6 | 4.5 → 5.2 | 25 → 25 | 6 → 11 |
| | 3 | 3.7 → 2.5 | 7.4 → 8.6 | 39 → 41 | |
| | 5 | 7.5 → 3.7 | 9.6 → 9.3 | 51 → 50 | |
| | 7 | 14 → 6.2 | 17 → 15 | 71 → 72 | |
| Seed 22 | 1 | 3.7 → 1.6 | **5.8 → 51** | **33 → 73** | 2 → 1 |
| | 3 | 3.4 → 1.7 | 6.5 → 6.7 | 35 → 30 | |
| | 5 | 7.4 → 2.6 | 9.1 → 8.4 | 49 → 36 | |
| | 7 | 19 → 4.6 | 21 → 9.8 | 148 → 52 | |
| Seed 23 | 1 | 3.7 → 2.1 | **4.7 → 30** | **31 → 85** | 9 → 63 |
| | 3 | 4.0 → 3.6 | **7.4 → 11** | **31 → 43** | |
| | 5 | 8.2 → 3.4 | 12 → 8.8 | 47 → 45 | |
| | 7 | 17 → 7.2 | **20 → 33** | 96 → 106 | |
| Flat | 1 | 5.3 → 2.2 | 6.8 → 5.0 | 24 → 17 | 5 → 1 |
| | 3 | 6.6 → 2.9 | 9.1 → 7.2 | 32 → 22 | |
| | 5 | 20 → 5.8 | 15 → 7.5 | 37 → 28 | |
| | 7 | 51 → 21 | 31 → 12 | 97 → 45 | |
| Steep | 1 | 3.1 → 1.4 | **6.7 → 48** | **62 → 244** | 57 → 8 |
| | 2 | 3.1 → 1.5 | 9.3 → 8.4 | 69 → 68 | |
| | 3 | 4.7 → 1.8 | 16 → 9.7 | 119 → 76 | |
| | 4 | 6.2 → 2.3 | 48 → 12 | 319 → 135 | |

The render p99 is lower in all 20 steps, and the edit p99 at the highest scale in four pairs of five. At scale 1
commits became worse: three runs of five have an edit p99 of 30 to 51 ms, and the baseline has at most 6.8 ms. That step
is the first after the population. In two more runs with `--scale 1,1,1,1` it had 75 and 47 ms, and the later steps 4.3 to
6.5 ms. A third, with 1,057 s of CPU wait, had 89 to 120 ms throughout, and a render p99 of 59 to 103 ms.
The [catalog](#catalog) has its own comparison.

## An hour at 1x

Three servers and 400 clients share 8 cores. The 2 million objects have a quarter of their size, to fit the disk.

```sh
TIDEMARK_JAVA_OPTIONS="-Xms8g -Xmx8g -XX:+AlwaysPreTouch" tidemark bench --scale 1 --duration 3600 \
  --size-factor 0.25 --server-jvm-option={-Xms1g,-Xmx1g,-XX:+AlwaysPreTouch}
```

One run made 79,814 loads and 1,200 commits a second. No transaction failed, and the checker found no violation in
302 million loads and 4.3 million commits. Render p99 (61 ms) and edit p99 (59 ms) exceeded their limits, and the hot
node's updates had a p99 of 8.3 s. The sampling forced a full collection in each JVM every five minutes, and those periods had
0.4 to 8.4% of CPU steal time. Sizes are in MiB, and the other servers grew alike.

| Minute | 5 | 15 | 30 | 45 | 55 |
|---|---|---|---|---|---|
| **Server 0:** anonymous resident memory, heap included | 1,345 | 1,359 | 1,369 | 1,382 | 1,388 |
| Live heap | 32 | 31 | 33 | 32 | 31 |
| `malloc` in use, mapped blocks included | 65 | 65 | 65 | 66 | 66 |
| Threads | 78 | 80 | 80 | 80 | 80 |
| File descriptors | 300 | 313 | 322 | 335 | 341 |
| Segment files | 82 | 90 | 100 | 110 | 116 |
| Issued OIDs, millions | 2.3 | 2.7 | 3.4 | 4.1 | 4.5 |
| Disk: replicated log | 1,185 | 1,185 | 1,185 | 1,153 | 1,185 |
| Disk: segments and index | 2,676 | 2,941 | 3,265 | 3,597 | 3,796 |
| Disk: change log and summaries | 25 | 67 | 132 | 197 | 240 |
| **Clients' process:** anonymous resident memory | 11,653 | 11,655 | 11,656 | 11,657 | 11,657 |
| Live heap | 119 | 119 | 119 | 120 | 120 |
| File descriptors | 1,708 | 1,709 | 1,709 | 1,709 | 1,709 |

The workload creates 455 objects a second, and a server grows with them. Of its 43 MiB of added memory, the
index explains up to 34, at 16 bytes for each issued OID. Each segment holds one descriptor, which explains 34 of the
41 added. The store grows by about 860 bytes for each created object, although 19 others are written for each.
The run needs about 25 GiB of disk, 5 of them for the benchmark's own histories.

## Hits and misses

`run micro.SingleServerBenchmark --hits`: one thread reads uniformly among 2 million objects of 2 KB
through the public API. The cache has 4 GiB, all in the page cache, and no timed hit missed. The ranges cover
three trials on each of four machines.

| Hit | Mean |
|---|---|
| `getStartTid` | 0.29 to 0.46 µs |
| `read` | 1.55 to 2.2 µs |
| `load` | 1.7 to 2.4 µs |

| | p50 | p99 | p50 in bare round trips |
|---|---|---|---|
| Bare TCP round trip between two blocking threads | 68 to 126 µs | 119 to 765 µs | |
| Miss | 47 to 79 µs | 84 to 365 µs | 0.55 to 0.80 |
| Miss with `-Dtidemark.pollMicros=0` | 181 to 513 µs | 285 to 3,854 µs | 2.0 to 3.0 |

A miss beats the bare round trip because event loops poll for 100 µs after each
event. They do not poll on fewer than 8 cores, or while a busy thread competes for their CPU. The last row
is three more runs, of which two had 4 and 6% of CPU steal time; the other rows had at most 3%.

The cache alone, in three JMH forks:

| `CacheBenchmark` | Operation | Time |
|---|---|---|
| `findStartTid` | An index lookup among 2 million entries | 0.31 µs ± 0.06 |
| `copyVersion` | A hit of 2 KB among them | 2.9 µs ± 1.6 |
| `reopenCache` | Closing and reopening them | 0.29 s ± 0.13 |
| `readThroughFullCache` | Mostly a miss, an install and an eviction, in 50 full caches of 30 MB | 1.8 µs ± 0.4 |
| `probeInvalidations` | One invalidated OID, nearly always absent, in those 50 caches | 41 ns ± 17 |

```sh
bin/maven -pl benchmark -am test-compile dependency:build-classpath -Dmdep.outputFile=target/test.classpath
java -cp "benchmark/target/test-classes:$(cat benchmark/target/test.classpath)" org.openjdk.jmh.Main CacheBenchmark -f 3
```

## Idle commit

`run torture.FailoverBenchmark --scenario IDLE --trials 1`: one client commits 2 KB at a time to three
servers. Each cell has the median and the range of nine runs, on nine machines with up to 4% of CPU steal
time, except for one with 16%. The floor is two bare round trips and one fsync, measured in the same run:
0.31 to 0.46 ms, and once 0.98 ms.

| | Through the primary, p50, ms | p50 in floors | p99, ms | Through a standby, p50, ms |
|---|---|---|---|---|
| Default | 1.4 (1.2 to 2.7) | 3.7 (2.7 to 6.7) | 3.7 (1.8 to 7.5) | 1.8 (1.2 to 3.6) |
| `-Dtidemark.pollMicros=600` | 0.85 (0.64 to 1.3) | 2.6 (1.7 to 3.6) | 3.3 (1.8 to 5.6) | 1.1 (0.85 to 2.5) |
| `--server-count 1` | 1.0 (0.59 to 1.5) | | 2.2 (0.91 to 4.3) | |
| The same with `-Dtidemark.pollMicros=600` | 0.61 (0.54 to 1.5) | | 2.2 (1.3 to 4.7) | |

The property goes in `JAVA_TOOL_OPTIONS`, for clients and servers. It makes every network thread
poll for that long, which costs CPU time. They yield to other threads meanwhile,
unless `tidemark.reservedCpus` is `true`; these runs do not set it.

## Server start

From process start until `tidemark server` is ready, with an empty database: 1.4 to 2.1 s, on three machines. An
ahead-of-time cache makes that 0.7 to 1.0 s, or 1.4 to 1.7 s on the one with 16% of CPU steal time. Create it by
starting and stopping the server once with `-XX:AOTCacheOutput=FILE` in `TIDEMARK_JAVA_OPTIONS`, then use
`-XX:AOTCache=FILE`. Repeat this after an upgrade of Tidemark or the JDK.

`tidemark demo` takes 40 to 46 s, and 47 to 49 s on 2 cores.

## Object count

`run micro.SingleServerBenchmark --objects COUNT --object-bytes 8` fills one server through a client.
Then, three times, it kills the server, restarts it and loads uniformly. Each column is one run.

| Objects | 3 million | 30 million | 300 million |
|---|---|---|---|
| Fill | 4.7 s | 15 s | 83 s |
| Disk, log included | 0.5 GB | 3.0 GB | 22 GB |
| Server memory without page cache, after the fill | 0.87 GB | 1.9 GB | 6.7 GB |
| The same, after an idle restart | 0.36 GB | 0.75 to 0.77 GB | 5.1 GB |
| Process start to first load, killed when idle | 1.4 to 1.6 s | 1.2 to 1.4 s | 1.3 to 1.4 s |
| The same, killed right after the fill | 2.2 s | 2.0 s | 3.3 s |
| Miss p50 | 51 to 77 µs | 48 to 57 µs | 61 to 65 µs |
| Miss p99 | 132 to 247 µs | 95 to 123 µs | 365 to 406 µs |

A restart replays the writes since the last checkpoint. Right after a fill with 2 million objects of 2 KB
it took 1.5 to 2.8 s. At 300 million, the disk delivers 78 bytes a load, or a page for about 2% of them. A load makes
1.03 read calls, by the second run of `run micro.ObjectStoreBenchmark DIRECTORY 300000000 0 0 0`.
1.5 TB was not tested; [journal/scale.md](scale.md) extrapolates to
it and to 3 billion objects.

## Client count

4,000 clients and all servers share the 8 cores, so read replicas (`tidemark member add`) add work here,
not capacity. Each row is one run of three periods. No transaction failed, and the checker found no violation.
The clients spread evenly, 773 to 826 on each of five servers, and a server with `-Xmx2g` took 0.6 to 1.0 GiB.

```sh
TIDEMARK_JAVA_OPTIONS="-Xms6g -Xmx6g -XX:+AlwaysPreTouch" tidemark bench --servers $SERVERS --objects 100000 \
  --clients 4000 --cache-size 4MiB --scale 0.25,0.25,0.25 --duration 12 --keep-going
```

| Servers | `network.max_fan_out_delay` | Render p50, ms | Render p99, ms | Visibility p99, ms |
|---|---|---|---|---|
| 3 voters | 20 ms | 8.9 to 12 | 112 to 136 | 62 to 66 |
| 3 voters, 2 read replicas | 20 ms | 27 to 76 | 225 to 469 | 66 to 107 |
| 3 voters, 2 read replicas | 200 ms | 2.1 to 3.3 | 25 to 55 | 119 to 123 |

The fan-out's socket writes nearly saturate the machine. A longer [delay](../docs/configuration.md#keys) makes fewer of them.

## More data than memory

One server with `-Xmx384m` holds the default `vandel` database, 7 to 8 GB on disk with its log. A cgroup
limits it to 1.25 GiB, which leaves 0.7 to 0.9 GB of page cache. The disk is virtual, and its host may cache it.
Each column is one run of three periods.

```sh
tidemark bench --servers $SERVER --clients 100 --scale 0.5,0.5,0.5 --duration 15 --keep-going
```

| | No limit | Limited |
|---|---|---|
| Server loads handed to a disk thread, during the periods | 0.07% | 30% |
| Render p50, ms | 0.7 to 0.8 | 0.8 to 1.1 |
| Render p99, ms | 3.9, 4.1, 4.1 | 8.2, 5.8, 9.6 |
| Edit p99, ms | 4.4, 4.3, 4.4 | 8.3, 5.4, 7.6 |
| Longest render, ms | 16 | 104 |

## Tails

Three servers with `history.retention = 20s`, in periods of 15 s, in milliseconds. The first row is one run, and
the others are consecutive periods of a second one. `--scale` has one entry for each period:

```sh
tidemark bench --servers $SERVERS --objects 300000 --clients 100 --scale 0.5,0.5,0.5 --duration 15 --keep-going
```

| Background work | Periods | Render p99 | Render p99.9 | Edit p99 | Edit p99.9 |
|---|---|---|---|---|---|
| None (`storage.checkpoint_interval = 10m`, `storage.checkpoint_size = 2GiB`) | 3 | 7.5 to 8.4 | 13 to 17 | 8.6 to 9.8 | 17 to 20 |
| Checkpoints | 4 | 7.4 to 8.6 | 13 to 19 | 8.4 to 10 | 15 to 20 |
| Checkpoints and compaction | 7 | 6.4 to 14 | 12 to 30 | 7.5 to 18 | 15 to 36 |
| Those, while a standby stops, is emptied, copies the store and catches up | 2 | 21 to 30 | 72 to 83 | 33 to 38 | 60 to 117 |
| Those, once it serves again | 4 | 8.1 to 15 | 15 to 36 | 9.2 to 20 | 18 to 38 |

The copy of 1.8 GB ran at 93 MB/s, and the standby served 27 s after its start.

## Data commands

Each time includes the start of the command's JVM. The source is one server, filled by
`tidemark bench --servers $SERVER --populate-only --objects COUNT`. All files share one disk. The three runs
were on three machines, with up to 5% of CPU steal time.

| Command | 1,000 objects | 800,000 objects, 4.0 GB (2.2 GB stored) | 1.5 TB at that rate |
|---|---|---|---|
| `export` | 1.9 to 2.5 s | 11 to 14 s | 1.2 to 1.5 h |
| `import` | 1.7 to 2.0 s | 16 to 21 s | 1.7 to 2.2 h |
| `backup` | 1.8 to 2.4 s | 24 to 25 s | 2.5 to 2.6 h |
| `restore` | 1.2 to 1.4 s | 5.2 to 8.2 s | 0.5 to 0.9 h |
| `verify` | 1.5 to 1.8 s | 5.4 to 11 s | 0.6 to 1.1 h |

## Catalog

Three servers and 400 clients share 32 cores. The runs alternated with those of the
[baseline](#against-the-baseline), which had 12 client loops, 11 carrier threads and 3 loops a server, all unpinned,
and the same heaps. Each latency is a p99 in ms, baseline → current. No transaction failed, the checker found no
violation, and no re-index took more than 3 attempts (the limit is 5).

```sh
bin/score catalog --scale 1,2,3 --warm-up 20 --duration 12 --seed 21 --articles 20000
```

| Seed, articles | Scale | Render | Edit | Publish | Re-index | CPU wait, s |
|---|---|---|---|---|---|---|
| 21, 20,000 | 1 | 4.6 → 1.8 | 8.7 → 8.0 | 20 → 16 | 48 → 44 | 25 → 2 |
| | 2 | 5.6 → 4.2 | 11 → 8.4 | 195 → 18 | 74 → 45 | |
| | 3 | 8.8 → 2.4 | 15 → 7.6 | 2,789 → 69 | 113 → 67 | |
| 22, 10,000 | 1 | 4.0 → 1.7 | 7.4 → 8.5 | 15 → 18 | 52 → 40 | 5 → 6 |
| | 2 | 4.5 → 4.3 | 9.0 → 9.4 | 56 → 46 | 66 → 49 | |
| | 3 | 6.4 → 2.9 | 12 → 10 | 1,480 → 657 | 111 → 75 | |
| 23, 30,000 | 1 | 3.7 → 2.1 | 7.5 → 8.5 | 19 → 20 | 62 → 45 | 33 → 88 |
| | 2 | **6.0 → 10** | **11 → 17** | **140 → 2,083** | 96 → 108 | |
| | 3 | **9.1 → 14** | **15 → 27** | **3,592 → 7,950** | **142 → 506** | |

At 3x every latency is lower in two pairs. In the third, which had the most CPU wait, every one is higher, and the commit
rate is 13% lower. Every publication appends to the last leaf of the date index, and the 414 commits a second of 3x are
about all that one object takes, so publications queued in five of the six runs.
Prefix such a key with one of several shards.

On 8 cores, which 1x saturates (`tidemark bench catalog --scale 1 --duration 20`, seeds 11 to 13, with
`-Xms8g -Xmx8g -XX:+AlwaysPreTouch`), a re-index took at most 2 attempts and no transaction failed. With
`--no-reservations` it took up to 40 to 68, and 0.05 to 1.5% of the transactions failed.

## Typed objects

`run catalog.TypedCallBenchmark`, against an embedded server; the median of three runs on three machines. The
small inputs run first, with less JIT warm-up. Writes, `preload` and the counter differed up to 13-fold between runs.
Calls that allocate are slower after the heap has grown, which `-Xms` with `-XX:+AlwaysPreTouch`
[avoids](sorted-map.md#slow-runs-after-heap-growth); these runs set neither.

| Call | Small input | Large input |
|---|---|---|
| **One record** | 2 KB, 10 references | 1 MiB, 10,000 references |
| `get`, decoded | 96 ns (74 to 130) | 124 ns (120 to 169) |
| `get`, from cached bytes | 5.8 µs | 2.5 ms |
| `update`, without commit | 4.0 µs | 1.6 ms |
| **Per object of 500 bytes, uncached** | 1,000 objects | 200,000 objects |
| `getAll` | 8.7 µs | 8.1 µs |
| Scan | 15 µs | 4.7 µs |
| `changesSince` | 11 µs | 4.9 µs |
| **Sorted set, per key** | 1,000 keys | 1 million keys |
| `contains` | 0.89 µs | 3.6 µs |
| `add`, `remove`, without commit | 2.4 µs, 15 µs | 6.4 µs, 6.3 µs |
| `add` of a present key, 300 per commit | 21 µs | 60 µs |
| Whole range, cached and uncached | 0.13 µs, 9.6 µs | 1.1 µs, 0.60 µs |
| `preload`, 300 uncached keys | 7.2 µs | 22 µs |
| `buildFromSorted` with commit | 6.3 µs | 0.67 µs |
| `checkStructure` | 58 ns | 57 ns |
| **Counter** | 1 cell | 400 cells |
| `add`, without commit | 1.8 µs | 3.5 µs |
| `get` | 0.42 µs | 83 µs |

Among 200,000 objects, an uncached `get` has a median of 0.08 ms and a p99 of 1.0 ms. While the same
client runs four scans, they are 0.45 ms and 2.8 ms.

## Storage

`run micro.ObjectStoreBenchmark DIRECTORY 1000000 0.55 12000 60` with a 1 GiB heap: the store alone at
the rates of 10x, with 2.8 GB of objects and 20 s of history. Write amplification is 1.4 and the peak
size 9.7 GB.

| | Rate | p50 | p99 | p99.9 |
|---|---|---|---|---|
| Apply a commit | 12,000/s, 140 MB/s | 2.4 to 2.6 µs | 123 to 148 µs | 514 to 590 µs |
| Load | 96,000/s | 4.4 to 4.6 µs | 18 to 22 µs | 84 to 104 µs |

`run micro.ChangeLogBenchmark DIRECTORY OBJECTS 1 1200` with a 2 GiB heap: the time for the change log to
produce, on 4 threads, what 400 clients missed in an hour (4.3 million commits).

| Objects | All 400 clients | Bytes per client |
|---|---|---|
| 2 million | 0.16 to 0.27 s | 0.75 MB |
| 300 million | 1.2 to 1.7 s | 40 MB |

## Failure scenarios

[scenarios.md](../docs/scenarios.md) describes them. The runs were spread over eleven 8-core virtual machines. Each command is
`tidemark bench ... --server-jvm-option=-Xmx2g` with `TIDEMARK_JAVA_OPTIONS="-Xms5g -Xmx5g -XX:+AlwaysPreTouch"`.
The checker found no violation, no cache was discarded, and every cache that was compared with a server had kept
all of its unchanged entries. Four hundred indexes of 2 million entries do not fit in 32 GB, so runs on one
machine have either fewer clients or fewer entries. **Bold** misses a target.

### Hot node

| `hot-node` | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Visibility p99 | 20 ms | 16 ms | 15 ms |
| Replies that crossed an invalidation in 30 s, direct | 0 | 0 | 0 |
| The same with delayed replies | 12,345 | 19,822 | 26,123 |

### Restart storm

Three restarts each, in seconds. Server CPU counts from process start until every client serves. No transaction
failed.

| `restart-storm` | Clients | Entries each | Until all serve | First to last client | Server CPU |
|---|---|---|---|---|---|
| `--server-count 1 --cache-entries 20000` | 400 | 20,000 | 1.68, 1.44, 1.67 | 0.05, 0.05, 0.09 | 4.7, 4.2, 5.0 |
| `--server-count 1 --cache-entries 900000` | 400 | 900,000 | 1.73, 1.78, 1.45 | 0.06, 0.05, 0.04 | 4.9, 6.2, 4.8 |
| `--server-count 1 --clients 200` | 200 | 2 million | 1.62, 1.29, 1.18 | 0.05, 0.02, 0.02 | 4.6, 3.8, 3.6 |
| `--clients 150`, three servers | 150 | 2 million | 3.40, 2.49, 2.74 | 0.53, 0.12, 0.32 | 17, 14, 16 |
| One server, clients on four other machines | 400 | 2 million | 1.84, 1.99, 1.71 | 0.12, 0.12, 0.15 | |

The size of the caches does not affect the time. On one machine, the longest handshake took 0.4 to 0.9 s, which
for a single server includes the wait for its recovery.

The last row is [a separate driver](../experiments/remote-restart/README.md), at 1x without TLS. Its server has
4 cores and is down for 3 s. The times include offsets between the machines' clocks; on each machine, the first
and the last client were at most 0.07 s apart. Every cache kept over 2 million entries, but they were not compared with
the server. The slowest render waited 7.3 s, the outage and the backlog included.

### Rolling restart

`rolling-restart`, three servers and 400 clients, three runs. No transaction failed. The first two runs had about 7% of
CPU steal time.

| | Clients of the server that restarted last | Edit p99 |
|---|---|---|
| Before | 126, 146, 143 | 91, 21, 20 ms |
| Restarts | 5, 1, 2 | 578, 305, 304 ms |
| First minute afterwards | 113, 124, 132 | 93, 30, 28 ms |
| Second minute | 126, 146, 143 | 58, 163, 22 ms |
| Third minute | 126, 146, 143 | 105, 107, 26 ms |

### Absence

Clients miss 4.3 million commits and receive a summary with one bit for each of 300 million OIDs. The first single
return also pays for the server's union of summaries and for JIT compilation. The target is 2 s.

| `absence --server-count 1` | Three single returns, verification | All at once, until all serve | Of that, opening caches | Others' edit p99 in ms: before, while opening, afterwards |
|---|---|---|---|---|
| `--clients 100` (2 million entries) | 1.86, 0.66, 0.36 s | 33 s | 24 s | 10, 723, 79 |
| `--clients 100 --expire-exact` | **2.18**, 1.65, 0.45 s | 28 s | 18 s | 9, 967, 95 |
| `--clients 100`, pinned | **2.47**, 0.36, 0.49 s | 49 s | 37 s | 12, 36, 29 |
| `--cache-entries 20000` (400 clients), pinned, three runs | First: 0.82, 1.20, **2.03** s; others: 0.10 to 0.22 s | 32 to 35 s | 9 to 13 s | 6 to 16, 32 to 174, 10 to 15 |

Unpinned, the returning clients compete for all eight cores, which causes most of the others' delay. Pinned runs use
`taskset -c 2-4` with `--server-cpus 0-1 --returning-cpus 5-7`. These six runs isolate the server's part at a
lower load:

```sh
TIDEMARK_JAVA_OPTIONS="-Xms4g -Xmx4g -XX:+AlwaysPreTouch" taskset -c 3-4 tidemark bench absence --server-count 1 \
  --server-cpus 0-2 --returning-cpus 5-7 --cache-entries 20000 --scale 0.3 --server-jvm-option=-Xmx2g
```

| Server's heap | Single returns | 400 at once, on three cores | Others' edit p99 in ms: before, while opening, afterwards |
|---|---|---|---|
| Growing | 0.07 to 0.88 s | 29 to 45 s | 4 to 15, 21 to 50, 7 to 18 |
| `-Xms2g -XX:+AlwaysPreTouch` | 0.10 to 0.72 s | 29 to 33 s | 4 to 5, 15 to 29, 7 |

### Slow client

Three rounds of 100,000 commits and 16 slow clients each, except in the last row. The ratio is the others' edit p99
during the stall over that before it; the target for a run's median is 1.10.

| `slow-client` | Until all serve again | Edit p99 before | Ratio | Extra server memory for each |
|---|---|---|---|---|
| `--scale 2` (three servers), with 15% of CPU steal time | 0.23, 0.17, 0.15 s | 82 to 88 ms | 0.61, 1.46, **1.28** | -0.4, -0.3, -0.1 MiB |
| Second run, on another machine | 0.20, 0.13, 0.13 s | 11 to 19 ms | 0.88, 0.53, 0.94 | 0.2, -0.3, -0.8 MiB |
| Third run, on another machine | 0.22, 0.18, 0.19 s | 27 to 36 ms | 0.99, 0.98, 1.00 | -0.2, -0.2, **1.04** MiB |
| `--scale 3 --server-count 1` | 0.13, 0.10, 0.11 s | 11 to 21 ms | 0.78, 0.85, 1.27 | -0.3, -0.1, -0.2 MiB |
| Second run | 0.15, 0.12, 0.11 s | 12 to 16 ms | 1.15, 0.82, 0.72 | 0.0, 0.3, -0.3 MiB |
| Third run | 0.15, 0.12, 0.08 s | 11 to 13 ms | 1.02, 0.95, 1.05 | 0.2, -0.5, -0.1 MiB |
| `--server-count 1 --commits 700000 --rounds 1 --slow-clients 64` | 3.34 s | 13 ms | 1.34 | 0.57 MiB |

Every slow client received every commit in order. With 16 clients, the noise of the memory figure is about as large as
the target of 1 MiB, so only the last row resolves it. That row's stall is seven times as long as the targets assume.

## Faults

Separate machines are virtual, a few milliseconds apart on a network that their own cores tunnel. There, and in
`bin/check-promises`, the load is `bench --servers ... --objects 300000 --size-factor 0.25` with 400 clients and TLS.
The servers have `history.retention = "60s"` and `replication.retained_size = "2GiB"`, and on the separate machines'
disks of 8 GiB also `storage.min_free_space = "256MiB"`.

### Failover

`tidemark bench failover --objects 300000 --scale 1 --server-jvm-option=-Xmx2g`, with
`TIDEMARK_JAVA_OPTIONS="-Xms6g -Xmx6g"`, on one machine. The run at 3x had 32 cores, ZGC, heaps of 12 and 3 GiB, and
`--objects 1000000 --set network.event_loops=3`. Times are in ms, for each period of 10 s. No transaction failed, and
the checker found no violation.

| Scale | Period | Longest commit gap | Longest load by a standby's client | Render p99.9 | Edit p99.9 |
|---|---|---|---|---|---|
| 1x | No fault | | | 323 | 290 |
| | The primary is killed | 370, 179, 150 | 82, 21, 19 | 500, 212, 189 | 575, 229, 195 |
| | It restarts, and serves after 6 to 7 s | | | 279, 312, 229 | 313, 342, 222 |
| | The primary is paused | 516, 434, 473 | 45, 47, 37 | 1,343, 1,467, 1,280 | 1,357, 1,517, 1,293 |
| | An emptied standby copies the store, for 28 s | | | 83 | 88 |
| 3x | No fault | | | 9 | 11 |
| | The primary is killed | 391, 283, 344 | 93, 39, 10 | 486, 270, 344 | 568, 322, 459 |
| | It restarts, and serves after 9 to 14 s | | | 23, 16, 23 | 34, 20, 32 |
| | The primary is paused | 479, 475, 573 | 38, 16, 22 | 1,273, 1,364, 1,293 | 1,317, 1,365, 1,295 |
| | An emptied standby copies the store, for 75 s | | | 28 | 32 |

At 3x, with the servers and the load on four separate 8-core machines, the primary was killed three times in 170 s. The
[probe clients](../docs/torture.md#probe-clients) had commit gaps of 0.85, 0.47 and 0.69 s, and no load on a standby took over
83 ms meanwhile. The machines completed about 230,000 loads and 3,500 commits a second, and 0.4% of the transactions timed out.

### Separate machines

Three voters and a read replica ran on 4 cores each. One 8-core machine offered 2x for 680 s, another ran the
[second checker](../docs/torture.md#the-second-checker) and a following backup, and a 4-core one ran the
[probe clients](../docs/torture.md#probe-clients):

```sh
run torture.ProbeClients --servers $SERVERS --clients 24 --duration 680 >probes.csv
```

Between faults the 400 clients completed 153,000 loads and 2,300 commits a second. On this network most re-indexes and
about half of the hot node's updates timed out. Times are the probes', in seconds, from one trial each. A pause, partition or
disk fault lasts 6 s.

| Fault | Commit gap | Longest call by a client of that server | Longest load by another server's client |
|---|---|---|---|
| The primary is killed | 0.79 | 1.7 | 0.07 |
| The primary loses power | 1.1 | 1.9 | 0.11 |
| The primary is paused | 0.53 | 1.6 | 0.12 |
| The primary is cut off from the other servers | 0.49 | 0.98 | 0.06 |
| The same, in one direction | 0.47 | 0.83 | 0.03 |
| The primary is cut off from everyone, and then loses power | 0.51 | 1.3 | 0.05 |
| The primary's disk is capped at 20 operations a second; it hands over after 1.1 s | 0.12 | 1.9 | 0.06 |
| Another program fills the primary's disk; commits are refused | 6.0 | 6.1; loads 0.04 | 0.04 |
| `member transfer-primary`, the worst of four, over all clients | 0.30 | 0.63 | 0.11 |
| A standby is cut off from the other servers | 0.05 | 1.7 | 0.04 |
| A standby's disk is capped at 10 operations a second | 0.06 | 1.8 | 0.04 |
| A standby loses power and its disk; it copies 1.4 GB and has rejoined 30 s after its start | 0.07 | 1.3 | 0.04 |
| Clocks of the servers and the 400 clients jump by one and two hours, both ways | 0.05 | 0.17 | |
| All clients are cut off for 7 s | 7.7 | 7.8 | |
| Two voters lose power, and are started 6 s later | 11 | 21 | |
| All servers lose power, and are started 6 s later | 11 | 14 | |

After an outage, the clients bring their backlog to servers that have just started, so some calls outlast the commit gap.

| Power loss under load | Trials | Commit gap, s | Longest call, s |
|---|---|---|---|
| Two of three 8-core servers at 2x, started after 5 s | 3 | 8.2 to 8.8 | 8.9 to 9.4 |
| All three | 3 | 8.3 to 10 | 11 to 13 |
| A single 4-core server at 1x, started after 2 s | 6 | 7.4 to 8.0 | 10 to 12 |
| The same, with a second loss during its start | 3 | 12 to 13 | 16 to 20 |

No server needed `member recover`. The single server's gap includes the 2 s that it waits after a reboot.

### Checks

| Check | Loads checked | Commits checked | Violations |
|---|---|---|---|
| Separate machines at 2x: the table of faults | 140 million | 1,835,717 | 0 |
| Separate machines at 2x: power loss of the primary, and of two or all servers | 91 million | 1,206,210 | 0 |
| A single server at 1x: twelve power losses | 50 million | 626,234 | 0 |
| `bin/check-promises --scale 1 --duration 400`, seeds 5 and 6 | 96 million | 1,292,747 | 0 |
| `bin/check-promises --scale 5 --duration 240 --size-factor 0.1`, seeds 7 and 8, on 32 cores | 269 million | 3,296,573 | 0 |
| Separate machines at 3x: three kills of the primary | 55 million | 654,380 | 0 |
| `torture --duration 5m`, seeds 301 to 312 with 1, 3 and 5 voters in turn | 13 million | 525,231 | 0 |
| `simulate --seed 8000000 --runs 400000` | | 13,652,683 | 0 |

In the first five rows both checkers recorded through every fault, and each backup was restored to two TIDs and held
exactly the commits up to them. The first three also cut the power of the second checker's machine. The runs at 5x completed
about 390,000 loads a second between faults.

The backup's lag was at most 3 s before each fault of `check-promises`. On separate machines its median was 1 to 2 s with three
servers and 6 s with one, and it never exceeded 23 s.

## Clients on separate machines

4,000 clients run in one process on each of four or ten 8-core machines. Each server has a 4-core machine, and
connections use TLS. The machines are about 3 ms apart on a network that their own cores tunnel. Each pair of rows is
one run with a new database, and each row is a period of 30 s. The checker found no violation in 248,662 commits.

```sh
tidemark bench --servers $SERVERS --objects 300000 --populate-only
tidemark bench --servers $SERVERS --clients 4000 --cache-size 4MiB --scale 0.5,1 --duration 30 \
  --warm-up 10 --part-count $COUNT --part-index $INDEX --start-at $START --record-directory record
```

| Read replicas beside 3 voters | Client machines | Scale | Render p50, ms | p99, ms: render | edit | visibility | Failed (limit 0.01%) |
|---|---|---|---|---|---|---|---|
| 0 | 4 | 0.5x | 33 | 203 | 144 | 98 | 0 |
| | | 1x | 48 | 349 | 322 | 108 | 0.002%: 3 re-indexes |
| 2 | 4 | 0.5x | 32 | 206 | 136 | 70 | 0 |
| | | 1x | 47 | 300 | 263 | 75 | 0 |
| 2 | 10 | 0.5x | 31 | 189 | 177 | 70 | 0 |
| | | 1x | 46 | 319 | 389 | 86 | **0.065%**: 70 hot node updates, 16 re-indexes |
| 6 | 10 | 0.5x | 31 | 223 | 181 | 39 | 0 |
| | | 1x | 38 | 245 | 355 | 90 | **0.086%**: 96 hot node updates, 15 re-indexes, 2 publications |

No render or edit failed. The failures are writers that queued for contended objects until their `retryTimeout` of 30 s.
Each writer of an object needs several round trips, so on this network the hot node commits only about 27 to 45 of its
50 updates a second. They took a median of 4 to 20 s, and re-indexes at 1x 4 to 8 s. That backlog grows in every
row, so **expect every row to miss the limit over a longer period**. The runs with ten client machines also had
their primary on another machine, which may explain their failures.

Two replicas cut the visibility p99 by 30%, and more client machines gained nothing. The cache hit rate was 52 to 53%,
so a mean render makes about nine round trips. At 1x the tunnel's thread took 48 to 83% of a core on every
machine, and no event loop of a server over 50%.

Warming the caches with batched loads overloads this network. Clients then changed servers after a silence timeout,
89 to 1,612 times in a run, which left 944 to 1,833 on each server of the first run. None did during the periods.

## Peers

One durable server and 400 clients share 32 cores, with 500,000 objects and steps of 10 s.
[peers.md](../docs/peers.md) describes the method and each configuration. The systems ran in rotation on one
machine, and each cell lists seeds 7 to 9. No transaction failed in any step.

```sh
peers/score tidemark --seed 7 --scale 1,3,4,6,8,10 --duration 10s
peers/score postgresql --seed 7 --scale 1,2,3,4,5 --duration 10s
peers/score valkey --seed 7 --scale 1,1.5,2 --duration 10s
```

| | Tidemark | PostgreSQL 18.6 | Valkey 9.1 |
|---|---|---|---|
| Highest scale within the render, edit and re-index limits | 4, 4, 4 | none | none |
| Highest sustained scale; 10 was the last step | 10, 8, 10 | 3, 3, 4 | 1, 1, 1.5 |
| Most loads/s completed in a step | 555,975, 500,474, 613,838 | 237,598, 242,210, 255,165 | 95,504, 91,484, 100,963 |
| Peak commits/s | 58,953, 60,029, 58,542 | 24,975, 25,178, 28,367 | 12,518, 10,981, 12,422 |
| Render p99 at 1x, ms | 3.5, 3.6, 3.4 | 12, 13, 11 | 39, 87, 35 |
| At 3x | 3.7, 3.8, 3.8 | 17, 17, 14 |  |
| Edit p99 at 1x, ms | 5.0, 4.6, 5.0 | 5.3, 5.4, 4.9 | 20, 32, 17 |
| At 3x | 5.4, 5.4, 5.6 | 16, 17, 12 |  |
| Re-index p99 at 1x, ms | 30, 34, 33 | 61, 73, 61 | 293, 1,163, 329 |
| At 3x | 39, 41, 40 | 1,108, 3,516, 744 |  |
| Cache hits at 1x | 60% | no cache | 60 to 66% |
| Torn read-only transactions, all steps | 0 | has snapshots; not counted | 0.4%, 0.6%, 1.2% |
| Lost updates | 0 | 0 | 0 |
| CPU wait of the run, s | 54, 31, 14 | 43, 26, 9 | 0.6, 1.8, 0.6 |

Against PostgreSQL, the better peer, Tidemark completes 2.1 to 2.4 times the loads and has 2.1 to 2.4
times the peak commits. At 1x its render p99 is 3.3 to 3.7 times lower and its edit p99 about equal; at 3x its
edit p99 is 2.0 to 3.0 times lower. Its sustained scale is 2.5 to 3.3 times PostgreSQL's, but "sustained" is lenient: at 10x
Tidemark's re-indexes queue, with a p99 of 5.3 to 6.8 s. The completed loads count the time that such a backlog takes to drain.

![p99 latency of renders, edits and re-indexes against load](plots/latency.svg)

Lines join medians, and bars show the range of three runs. The three-server curves are
[seeds 21 to 23](#against-the-baseline), with 2 million objects and `bin/score`'s pinned threads, so they
do not compare directly with the others. To redraw the plot from [latency.csv](plots/latency.csv):

```sh
clients/python/create-environment
clients/python/target/environment/bin/python clients/python/benchmarks/plot_latency.py plots/latency.{csv,svg}
```

ZEO 6.1 (`taskset -c 4-7 python clients/python/benchmarks/vandel_zeo.py`, on three 8-core machines)
peaks at 41 to 64 commits a second, about what the hot node's 50 updates need. It sustained 0.01x, 0.005x
and no scale, with a p99 of 24 s or more for those updates. With `--hot-rate 1` it sustains 0.03x on all three,
with a render p99 of 316 to 360 ms and an edit p99 of 389 to 935 ms.

## ZODB

`python clients/python/benchmarks/compare_zeo.py --seconds 8`: one durable server, and a Python 3.10
process for each client, all on the same 8 cores. Tidemark's clients share one agent. A commit adds
or updates five objects of 1 KB. A warm read finds its object in the disk cache, but not in Python's
memory. Rates are a second, for all clients together, in three runs on three machines.

| Clients | | Add commits | Update commits | Cold reads | Warm reads |
|---|---|---|---|---|---|
| 1 | ZEO | 279 to 319 | 254 to 295 | 2,300 to 2,500 | 29,000 to 45,000 |
| | Tidemark | 300 to 336 | 379 to 563 | 2,700 to 2,900 | 9,300 to 10,300 |
| 40 | ZEO | 353 to 383 | 307 to 361 | 16,000 to 19,000 | 262,000 to 301,000 |
| | Tidemark | 3,490 to 4,741 | 3,752 to 5,003 | 47,000 to 48,000 | 100,000 to 108,000 |
| 400 | ZEO | 47 to 50 | 44 to 46 | 9,400 to 10,700 | 263,000 to 301,000 |
| | Tidemark | 1,674 to 1,958 | 1,736 to 1,878 | 17,000 to 21,000 | 32,000 to 38,000 |

At 400 clients Tidemark commits 33 to 42 times as fast. A single client's commits and cold reads were 13 to 91%
faster than ZEO's, except for the add commits of one run, which were 6% slower. Warm reads are 2.6 to 9.3 times
slower, because each is a request to the agent. That request's median is 38 to 45 µs, less than a bare
Unix-socket round trip between two Python processes (57 to 78 µs), because the agent polls.
