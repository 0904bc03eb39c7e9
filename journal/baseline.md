# Baseline

The first version that ran end to end: commit `2b9b7a0`, three servers, Apache Ratis and RocksDB.

**It did not sustain the load in any of four runs.** The machine was shared and its hypervisor took
up to 69% of the CPU time, so these runs say little about that version's capacity. Measure it again
on a quiet machine before quoting a ratio.

## Method

```sh
bin/tidemark bench --populate-only --directory D
taskset -c 20-31 bin/tidemark bench --clients 400 --scale 1 --duration 300 --server-cpus 8-19 --directory D
```

A KVM guest with 32 AMD EPYC cores, 125 GB of memory and one virtual disk (ext4), Java 25. Builds and
tests ran on it at the same time. Populating 2 million objects (9.2 GiB) took 171 s, and reading them
all back 38 s, with no violation.

## Runs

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

## What went wrong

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
