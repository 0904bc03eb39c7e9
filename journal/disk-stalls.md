# Periods of slow commits

## The problem

Five-minute runs had periods in which renders were normal and commits were slow: an edit p99 of 201 ms
at scale 1 and 2.8 s at scale 3. Steps of 10 s never showed them. We suspected that the log's sync
waited behind compaction. That guess was wrong.

## Finding the causes

We sampled the kernel stack of every server thread in uninterruptible sleep each 4 ms, and the
kernel's dirty page count and the disk's counters each second, during 185 s at scale 3.

| Observed | Log writes on all three servers | Edit p99 in those 5 s | Cause |
|---|---|---|---|
| Dirty pages reach 9.4 GB, then the disk writes 1.1 to 1.4 GB/s for 12 s | Up to 786 ms | During the warm-up | Client caches |
| `store-compactor` waits in `blkdev_issue_discard` for 200 ms | 114 to 290 ms | 109 and 61 ms | Segment deletions |
| Compaction and checkpoints, all the time | None above 82 ms | 3 to 13 ms | Harmless |

**Client caches.** Their record files were never synced, because safety does not need it. The kernel
starts write-back when dirty pages reach a tenth of the available memory, and 400 caches of 28 MiB are
just about that. When a run crossed the limit depended on the other memory in use, so the stall came at
no fixed time, and not in every run. A real host has one cache, but it is 4 GiB, and it shares its disk
with the application.

**Deletions.** The file system discards freed blocks synchronously. One file of 64 MiB takes 12 to
18 ms, during which the disk serves nothing else. Reusing files avoids that in the steady state, but a
restart or a falling load frees dozens at once, on all three servers.

## Options

| Option | Result |
|---|---|
| Sync a cache's record file once per checkpoint | Not built: 28 MiB at once holds the disk for about 15 ms |
| Sync each write of at most 1 MiB | Chosen. Dirty pages stay under 2 GB, nearly all of it the benchmark's own record |
| Truncate a file in steps of 4 MiB before deleting it | 2 ms a step, but twice the total time, and it must not touch linked files. Not needed for files this small |
| Pause after a deletion for 19 times its duration | Chosen. A review noted that it would prolong a full disk, so it is skipped when space is scarce |

A log write of 100 ms or more is now logged, so that the next such period names its cause.

The search also found that surplus log files were never deleted under load: files are reused in turn,
so none stayed unused for the required minute. One server kept about 100 of them, 3.2 GB. The surplus
is now judged by how long the count has stayed above two.

## The sync of a large cache

A cache that is larger than its memory can append only as fast as its buffer is written. With a sync after each
MiB, a fill at full speed outran the disk's latency and dropped installs. Such a cache now syncs on another
thread, and writes that arrive during a sync share the next one. A JVM may have 128 MiB unsynced, which bounds a
burst at about 100 ms of this disk. Small caches write only at checkpoints, where nothing waits for them, so they
keep the sync after each MiB.

In `SingleServerBenchmark --hits`, alternated on an 8-core virtual machine, the first trial's loads missed in
2.9%, 0 and 0 of cases before, and never afterwards. The symptom appeared in only one run, so this is weak evidence.
A disk whose throughput is below the fill's still drops installs, as it must with bounded dirty pages.

## A third cause: the virtual disk's write budget

Slow commits remained on a second 32-core machine. Two runs of `bin/score --scale 5 --seed 22`, of 300
and 420 s at commit `644f968`, recorded the disk's counters, bytes by thread, kernel stacks, run-queue
waits, safepoints and every log write of 10 ms or more. The first run's edit p99 was 85 ms, and 9 to
14 ms in most periods of 5 s. Slow periods came every 35 to 40 s and lasted 2 to 6 s.

| One second of the first run | Normal (280 s) | Slow (277 s) |
|---|---|---|
| Written, MiB | 665 | 398 |
| Write requests, with flushes | 12,400 | 1,000 |
| Mean time of a write, ms | 0.1 | 10.7 |
| Log writes of 10 ms or more | 0 | 107 |
| Discarded, MiB | 36 | 0 |

No writer had a burst, and there was no reclaim, memory compaction or long safepoint. Only one log write
took the 100 ms that the server warns of, so **no warning does not mean a healthy disk**.

| Writer, three servers at scale 5 | MB/s | Distinct blocks in 35 s, GB |
|---|---|---|
| Replicated logs, in reused files | 236 | 1.1 |
| Stores, new versions | 229 to 231 | 8.1 |
| Compaction | 105 to 110 | 3.8 |
| Client caches | 32 to 40 | Up to 1.4 |
| Checkpoints | 12 | 0.4 |
| The benchmark's record | 7, which stayed in the page cache | 0 |

### Without Tidemark

One thread made direct writes: a log that cycles through 1.6 GB with a sync each millisecond, and bulk
writes of 512 KiB that cycle through 15 or 25 GB. Each row ran once, for 80 to 125 s, except the first.
Rates are those offered.

| Log, MB/s | Bulk, MB/s | Result |
|---|---|---|
| 8 | 1,000 | Full speed for 12 s, then about 400 MB/s |
| 230 | 350 or 400 | Slow every 35 to 40 s; single requests take 4, 8, 17 or 33 ms |
| 230 | 175 | No slow period |
| 8 | 350 | No slow period |
| 450 | 200 | No slow period, although its total is higher than that of the second row |
| 8 | 500 | Slow for 28 s on end |
| 230 | 350, in new files while old ones are deleted | Slow for 20 and 10 s |
| 230 | 400, paused for 0.5 s after each slow request | Fewer slow requests, but still every 35 s, and up to 33 ms |

So the disk slows once 12 to 14 GB of **distinct blocks** were written within a cycle of about 35 s, and
overwriting a recent block is free. That fits a host which limits a guest's dirty pages and writes them
back every 35 s; we could not observe the host. Scale 5 writes 14 to 15 GB a cycle. Scaled by load, and
not measured, scale 4 writes about 12 GB, which would explain its occasional slow periods, and scale 3
about 9. A server with a disk of its own writes a third of the servers' share.

### Options

| Option | Result |
|---|---|
| Pause compaction for 1 s after a chunk took 8 ms, deferring up to an eighth of the allowance | Rejected. Switched on and off every 80 s in the second run, it removed no slow period. Their edit p99 was 71 to 154 ms with it (six) and 88 to 291 ms without (four). The code is `experiments/speed-candidates/defer-compaction.patch` |
| Defer the write-back of new versions too | Not built. Checkpoints would wait, so the log would grow by as many distinct blocks |
| Tolerate more garbage, 0.55 of the live bytes instead of 0.4 | Not tried. We estimate 0.6 GB less a cycle for 3 GB more disk, and scale 5 already peaks at 58.8 of 60 GB |
| Write each byte once, with the log as the store's segment | Not built. It would cut the bytes by 40%, but the distinct blocks by only 7% |
| Store deltas, or separate versions by expected lifetime | Not built. These would cut distinct blocks without more space |

The product is unchanged. We first guessed that total bandwidth was the limit, and that compaction should
therefore yield to the log. The limit is on a cycle's sum, which deferral within the cycle does not lower.

### The slow renders at 70 s

They did not occur in these two runs, where no period of 5 s after 40 s had a render p99 above 6.5 ms.
Their cause remains unknown. On the first machine they came as disk use stopped growing, which is when
segment files are first reused. Two suspects were harmless here. Compiled methods are deoptimized at the
first compaction and the first deletion. And the compactor waited 22 to 35 ms, once or twice a run, while
the kernel enlarged the table of file descriptors.
