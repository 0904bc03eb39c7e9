# Paced merges, smaller deltas and short locks in the store

## The problem

`vandel` on three servers missed 4x on the disk, at 21 KB a transaction. A prototype with deltas from 512 bytes removed the disk's
slow periods, and then stalled edits for up to 1.5 s, during 40 s, ten minutes into the load. The code before this work stalled too: at 3x
on 32 cores, the edit p99 of single periods reached 3.1 s at about 600 s, log writes took 115 to 386 ms, and the writes rose from
21.4 to 25.6 KB a transaction. That run had two cores of steal time.

Sampled stacks also showed long tasks on serial threads: apply waited up to 24 ms for a checkpoint and 31 ms in
`ChainPage.resizeTable`, and a client up to 75 ms in `RangeIndex.ensureCapacity`, under its session's lock.

## Method

Unless stated, a store ran alone with the workload's updates at 4x, like `UpdateBenchmark`: 200,000 objects and a `maxChainAge` of
60 s, so that an object gets as many updates in a chain's lifetime as in the default database. Segments kept their 32 MiB, and
checkpoints came every 2 s on another thread. Bytes and CPU time were read for each thread. **Each row ran once, on five cores of a
busy host.** The bytes repeated within a few percent; the times are only indications.

## What happens after ten minutes

Each segment's chains were merged when it reached the age, on eight threads, with two locks for each chain. The first segments
start the most chains, so the first merges are the largest. After a restart all segments reach the age at once.

| Merges and compaction, in periods of 15 s | Bytes an update: before the age | The worst period | The last four | Most cores in 100 ms |
|---|---|---|---|---|
| Deltas from 2,048 bytes, at the deadline | 255 to 380 | 730 | 398 to 645 | 1.8 |
| Paced | 266 to 498 | 619 | 480 to 536 | 0.95 |
| Deltas from 512 bytes, at the deadline | 133 to 141 | 489 | 166 to 269 | 1.5 |
| Paced | 143 to 183 | 339 | 203 to 339 | 0.9 |

So the writes jump at the age, by a fifth to a third of all that the store writes, on all servers at once. With the slow log writes
above, the likely cause is that this exceeds the [disk's budget](disk-stalls.md). **The stall of seconds itself did not reproduce at
this size,** so that is an inference. Two other guesses were not confirmed:

- **A convoy on the write lock.** With three stores on five cores, apply waited for it under 1% of the time, and at most 51 ms in
  any 100 ms of the merges.
- **The scrubber,** which also starts at 600 s. It took 0.02 cores a server, and it counts each chain as 68 KiB of its rate.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| When to merge | A fixed rate; from a segment's start; the lowest rate that meets all deadlines, in their last quarter | The last. A fixed rate is wrong for every other load. Most chains end by themselves, so an early merge is usually wasted |
| The deadline by size | A pace of its own; one measure for both | One: a segment's progress is the larger of its age and of the later patches, each over its limit |
| Objects that are still written | Merge them; let the merger move their chains; let a delta move its chain | The delta. A move by the merger could revive a segment that a checkpoint has already marked as unreferenced. A delta moves its chain only to the active segment |
| How often a chain moves | At each delta; once its segment has a quarter of its progress | The latter, because a move changes an index entry that a checkpoint must write. Counting a chain in its head's segment would be free, but needs a new format |
| Threads | Always eight; one, and eight for what needs the disk or is overdue | The latter. The compactor also used all eight |
| A nearly full disk | No change; limit the patches to half of the free space | The limit. Smaller deltas leave more garbage in patches, which the compactor cannot reclaim |

[Logged deltas](log-deltas.md) build on each other, so their chains cannot move. They are merged at the pace.

## Short tasks

| Task | Now | Rejected |
|---|---|---|
| A checkpoint's changed entries | It swaps each page's set under the lock, and reads the entries without it. One that changes meanwhile is in the next set, whose value wins. The last 1,024 are read under the lock | The prototype's lock for each page: 8,000 entries at a time, and duplicates in the file |
| Resizing a `ChainPage` | Buckets are in hash order, so each change migrates one range of 64, and a cursor says which table has a hash. A scan holds the monitor for 2,048 buckets | 32 tables for a page, which multiply the heap of sparse pages |
| Growing a `RangeIndex` | Each put copies 64 slots, and changes go to both tables | Sizing it from the capacity: 360 MB for every default cache, however empty |

With three stores on five cores, apply waited for the write lock for 609 ms in the 30 s before any merge, and for 52 and 168 ms in two
runs with the new checkpoints. The two resizes were not timed by themselves. In 100 s of a flight recording of three servers at 0.8x,
no wait of apply for a lock or a monitor exceeded 4 ms.

## Smaller deltas

With 100,000 objects and an age of 30 s, in the third period:

| Threshold, bytes | Bytes an update, all included | Apply, µs an update | A commit of 300, median ms | A load, µs | With an emptied page cache | Objects with a chain |
|---|---|---|---|---|---|---|
| 2,048 | 1,757 | 3.5 to 4.4 | 0.9 to 1.1 | 2.9 | 50 to 62 | 11% |
| 512, on the apply thread | 989 | 7.8 | 2.4 | 3.9 | | |
| **512, on four threads from 32 deltas** | 1,002 | 8.0 to 8.7 | 1.7 | 4.7 to 5.0 | 179 to 269 | 58% |
| 256, the same | 980 | 9.5 | 2.0 | 4.3 | | |

- **Cold loads** of a chain take two dependent reads. Only objects that were written twice within ten minutes have one, and their
  bases were in the page cache then. With uniform writes at 0.1x on 300,000 objects, under 1% had a chain after the first 30 s, and
  both thresholds wrote the same total, within 1%.
- **Index memory** was 42 bytes an object instead of 26, since most of these objects have a chain. Chains are bounded by the writes of
  ten minutes, or of longer for objects that stay busy. By calculation, 4x starts at most 22 million in that time, which adds at most
  6.3 bytes to the 16 of each of 300 million objects. With the workload's skew far fewer are second writes. This was not run.
- **Encoding while the entry is replicated was not built.** Deltas in the log came first, and leave only rewrites and old objects to
  this path on three servers. On a standalone server the wait for the log is shorter than the encoding of a large commit, and a
  staged commit is not known before its apply. Threads inside apply need no check of the base, because apply holds the write lock.

## Checkpoints of a small index

They were a fifth of the store's writes once the log had deltas. Renewing images cost twice the changes, to keep the files at 1.5 times
the images. An index may now keep obsolete entries of twice its size, up to 128 MiB. With 2 million objects and 150,000 updates a
checkpoint, that wrote 82 bytes an update instead of 151. The files reached 172 MB instead of 98, and loading them took 156 ms instead of 115.

## Loads of logged deltas

With logged deltas and all of the above, one pair of runs on 32 cores wrote 8.1 KB a transaction at 4x instead of 19.4, and the edit
p99 was 8.9 ms instead of 17.1. But the render p99 rose from 2.7 to 3.7 ms, and at 5x from 4.4 to 8.1. In a profile, loads were 37% of the
event loops' samples, and 45% of that built and checked each version of a chain. A load now resolves the deltas' ranges backward, and
copies each byte once. In µs of CPU time, two alternated runs each:

| Object and deltas | 1.5 KB, 0 | 1.5 KB, 4 | 11 KB, 0 | 11 KB, 4 | 11 KB, 10 |
|---|---|---|---|---|---|
| Each version | 0.9, 1.2 | 6.6, 5.5 | 2.7, 2.2 | 19.0, 16.6 | 36.5, 35.1 |
| One copy | 1.0, 0.8 | 5.4, 5.7 | 2.4, 2.5 | 12.1, 13.0 | 21.2, 21.2 |

That did not remove the regression: one run at 5x on another host, with the primary's encoding also moved off the event loops, had a render
p99 of 11.8 ms. A version with deltas also reaches the client uncompressed, so two more changes were tried, on three servers on five busy cores:

| At 0.6x to 0.8x, one run in each of three configurations | Render median, ms | Servers' event loops, cores (first configuration) | Round trips a transaction |
|---|---|---|---|
| Before logged deltas | not run, 0.32, 0.31 | | not run, 3.22, 2.43 |
| Neither change | 0.31, 0.32, 0.27 | 0.71 | 2.97, 3.20, 2.43 |
| Compress each load of a chain (`experiments/speed-candidates/compress-loads.patch`) | 0.29, 0.32, 0.35 | 0.76 | 2.95, 3.20, 2.42 |
| **Merge a chain whose version is read twice** | 0.27, 0.28, 0.26 | 0.64, and 0.05 for the merger | 2.93, 3.19, 2.43 |

The merge was kept, since it takes work off the event loops. It costs 1.3 KB a transaction with 100,000 objects, and 0.4 KB with 2 million.
**Its effect on the p99 at full size is not measured:** both runs there had about four cores of steal time. We guessed that uncompressed
replies shrink the clients' caches, because full-size runs had 2 to 9% more round trips with logged deltas. These small runs show no such
difference, and neither change lowered the count at full size. **That cause is unknown.**

## Merges of sorted runs

One commit to many maps could run 32 merges at once, each with its input and result on the heap. `MergeBudget` limits their input to the
run cache's size. Finished results keep their old bounds, outside the shares. Not starting a merge would bound those too, but a merge
that fails early is what refuses the writes of a damaged map.

## What stands in the way

Three servers ran 0.4x with 200,000 objects for 12 minutes, with the default age, before the changes to index renewals and to loads. Every limit held, the
longest commit gap was 159 ms, at a slow log write of the shared disk, and the checker found no violation. In the last minute the stores
wrote 7.6 KB a transaction: 3.0 whole versions, 2.5 merges and compaction, 1.2 checkpoints and 0.9 deltas. That is 2.9 more than in the
first minutes, so **a five-minute figure understates the steady state.**

- About half of the 2.5 are merges by age of logged chains. Re-encoding such a chain against its base at its next write would move it
  instead, for an estimated 1 KB a transaction. It would cost apply a read of the chain, and CPU time is now scarcer than the disk.
- Each delta of a chain still costs a load a system call, about 1 µs.

## Checks

`MergeSchedulerTest` counts the merges of each second on a fake clock. `CheckpointerTest`, `ChainPageTest`, `RangeIndexTest`,
`ByteDeltaTest` and `MergeBudgetTest` cover the rest. Ten planted faults each failed one of them or `PatchChainTest`, among them
merging a checkpoint's passes in the wrong order, releasing a moved chain's old segment early, moving a chain of logged deltas, and
not invalidating a cache's larger table.
