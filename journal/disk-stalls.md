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
