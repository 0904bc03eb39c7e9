# Baseline

Commit `1a974a6` is tagged `baseline`: the first that was run for 300 s at scale 1 on the full database
and sustained it. Later versions are measured against it.

```sh
bin/tidemark bench --clients 400 --scale 1 --duration 300
```

Three servers and the clients on one KVM guest with 32 AMD EPYC cores, 125 GB of memory and one ext4
disk, Java 25, on a shared host. One run: 79,629 loads/s, 1,201 commits/s, no failed transaction, and
no violation in 30,397,340 loads and 393,029 commits. Cache hits 69.6%, conflicts 1.9%; the clients
used 7.9 cores and the servers 6.6, polling included.

| ms | p50 | p99 | p99.9 |
|---|---|---|---|
| Render | 0.76 | 4.3 | 9.3 |
| Edit | 2.5 | 201 | 393 |
| Publish | 5.7 | 222 | 803 |
| Re-index | 15 | 63 | 1,992 |
| Visibility | 4.2 | 10 | 13 |

The edit limit was exceeded; `speed.md` describes that, and the runs at higher scales.

The plan was to tag the first version that ran end to end: `2b9b7a0`, on Apache Ratis and RocksDB. **It
gave no wrong answer, but did not sustain scale 1.** The rest of this entry is about that commit.

## On a machine of its own

A KVM guest with 32 AMD EPYC cores, Java 25, almost no steal. One run, on a new database.

```sh
J=--server-jvm-option
TIDEMARK_JAVA_OPTIONS="-Xms16g -Xmx16g -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages" \
  taskset -c 14-31 bin/tidemark bench --clients 400 --scale 1 --duration 300 --server-cpus 0-13 \
  $J=-Xms6g $J=-Xmx6g $J=-XX:+AlwaysPreTouch $J=-XX:+UseTransparentHugePages
```

| Figure | Measured | Limit |
|---|---|---|
| Render p99 | 1,321 ms | 5 ms |
| Edit p99 | 28,328 ms | 20 ms |
| Re-index p50, p99 | 79 ms, 7,877 ms | 250 ms at p99 |
| Visibility p50, p99 | 6.2 ms, 40.7 ms | 50 ms at p99 |
| Failed transactions | 2.9%, mostly refused as overloaded | 0.01% |
| Commits | 321,901 of about 360,000 offered | |
| Cache hits, conflicts | 70.9%, 13.2% | |
| CPU cores | clients 4.7; servers 3.5, 3.4, 3.2 | |
| Violations | 0 in 32,329,087 loads and 354,648 commits, warm-up and population included | 0 |

The start of the report, with the load rate and the other medians, was not captured.

Commit `84ce0c4` (MicroRaft, `--set storage.engine=segments`) ran next on the same machine, once, for
only 20 s at each scale, with no violation in 54,837,658 loads and 664,734 commits. Latencies are
p50 / p99 in ms. Up to scale 3 it exceeded only the render limit.

| Scale | Loads/s | Commits/s | Render | Edit | Re-index | Visibility | Conflicts | Client cores | Server cores |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 78,994 | 1,192 | 1.1 / 6.4 | 2.4 / 5.8 | 14 / 34 | 9.5 / 23 | 2.6% | 3.7 | 3.0 |
| 2 | 158,834 | 2,342 | 1.1 / 6.8 | 2.5 / 6.6 | 14 / 40 | 8.8 / 24 | 2.4% | 6.3 | 4.4 |
| 3 | 238,305 | 3,510 | 1.2 / 8.6 | 3.0 / 11 | 17 / 53 | 8.2 / 25 | 2.6% | 8.8 | 5.6 |
| 5 | 396,162 | 5,717 | 1.6 / 23 | 4.4 / 96 | 24 / 483 | 6.7 / 25 | 4.4% | 11.7 | 6.7 |
| 7 | 391,099 | 5,665 | 2.9 / 73 | 7.2 / 868 | 4,284 / 18,055 | 5.2 / 25 | 11% | 10.5 | 6.0 |
| 10 | 313,602 | 4,583 | 7.3 / 628 | 235 / 24,805 | 27,705 / 35,291 | 3.6 / 89 | 26% | 10.0 | 6.1 |

At scales 7 and 10 the rates and cores are averaged over 29 and 47 s, because the backlog had to
drain. At scale 10, 60,889 transactions failed.

## Earlier attempts on a shared machine

Its hypervisor took up to 69% of the CPU time, so these four runs say little about capacity.

```sh
bin/tidemark bench --populate-only --directory D
taskset -c 20-31 bin/tidemark bench --clients 400 --scale 1 --duration 300 --server-cpus 8-19 --directory D
```

A KVM guest with 32 AMD EPYC cores, 125 GB of memory and one virtual disk (ext4), Java 25. Builds and
tests ran on it at the same time. Populating 2 million objects (9.2 GiB) took 171 s, and reading them
all back 38 s, with no violation.

| Run | Scale | Conditions | Steal | Result |
|---|---|---|---|---|
| 1 | 1 | Earlier commit `30d8255`, unpinned, other load tests running (load average 95) | 2 to 41% | Collapsed after 15 s; stopped |
| 2 | 1 | Pinned as above | 3 to 61% | 80,208 loads/s and 1,205 commits/s in the best 5 s of the warm-up (p99: render 28 ms, edit 99 ms). Collapsed after 20 s; stopped |
| 3 | 1 | Pinned, fixed and pre-touched heaps | 12 to 62% | Collapsed after 10 s; stopped |
| 4 | 0.5 | Pinned, 120 s | 6 to 69% | Kept up for about 50 s, then collapsed; ran to its end |

Only run 4 reached the checker: **no violation in 10,729,932 loads and 77,306 commits**. It averaged
27,525 loads/s and 394 commits/s, including the 44 s that its backlog took to drain, and 3.8% of its
transactions failed.

| Run 4, ms | p50 | p99 |
|---|---|---|
| Render | 41 | 3,729 |
| Edit | 826 | 31,474 |
| Re-index | 994 | 34,734 |
| Visibility | 3.4 | 390 |

The clients used 2.35 cores and the servers 1.25, 2.37 and 1.19, of the 24 that they had.

### What went wrong

**Steal.** In runs 2 to 4 each collapse coincided with steal of 40% or more. The first guess was
that the host has too few cores, but spinning is nearly free, and touching memory is not:

| Probe | Steal |
|---|---|
| 24 spinning processes | 2 to 7% |
| 12 processes fill memory just after 30 GB was freed: 15 GB/s | 3 to 8% |
| 24 processes fill up to 72 GB: 3.3 GB/s | 60 to 73% |
| 4 processes write new files, with syncs: 500 MB/s | 15 to 19% |

The guest reports free pages to its host, so a page that has been free for a few seconds faults on
the host when it is used again. The second guess was heap growth, but pre-touched heaps (run 3) did
not help. New page cache, for log segments and compaction outputs, is the remaining suspect; other
guests on the host cannot be ruled out.

**Collapse.** Once a stall had built a backlog, commits fell to 100 to 600 a second and stayed
there, even in periods of less steal. Longer transactions conflict more, each conflict uploads its
objects again and reserves them, and the reservations of re-indexes made small edits wait. No
re-index completed for a minute and more.
