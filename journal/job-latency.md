# What an edit waits for beside a job

## Method

Temporary code timed each stage of small commits, each log write, checkpoint and deletion, and sampled the stacks of serial threads whose task had run for over 1 ms. Variants took turns
within one `bench batch` on 32 quiet cores, beside `vandel` at 1x on 300,000 objects, with the clients' caches in memory. **Each row is one period of 6 to 10 s.** Latencies are p99 in ms.
Without a job, renders had about 3 and edits 6 to 7.

## `map`

We had blamed the serial apply. It takes 8 to 13 ms in the median and 21 to 30 at the p99. The commit thread took as long again, and far longer once the job's
votes [conflicted needlessly](bugs/bug-672-queued-votes-lose-key-memory.md). [That work has left it](key-validation.md#off-the-commit-thread).

| | Job's share | Render | Edit p50 | Edit | Keys a second | Of its rate alone |
|---|---|---|---|---|---|---|
| Before | 40% | 7.3 | 30 | 346 | 453,000 | 103% |
| Before | Adaptive, 17% | 5.9 | 2.6 | 52 | 338,000 | 77% |
| After | Adaptive, 67% | 7.9, 7.4 | 9.3, 10 | 46, 51 | 851,000, 862,000 | 105%, 107% |
| After | 40% | 6.3 | 4.3 | 31 | 625,000 | 77% |
| After | 12.5% | 4.7 | 2.2 | 17 | 404,000 | 50% |

So the lowest share meets every target, but the pacer ignored waits for apply. It now counts those behind an apply of up to 30 ms. Behind a longer one, more than 1% of the edits
are late even at the lowest share, and the job keeps its rate as before.

With that rule, and a share that grew by 1% instead of 3%, two periods had renders of 5.8 and 5.9, edits of 20 and 18, and 47 and 45% of the rate.

Faster apply was only profiled. Of its 16 ms on four busy cores, 6 are in the leaves, which run in parallel already, 4.5 in the store's patches and 3 in collecting the versions.

## `reindex`

Beside `publishing` at 3x, edits had 71 and 75 ms, and the job kept all of its 5,000 articles a second. Its commits are small, so it was not paced at all, and the longest applies took over 40 ms.
A busy application server is a heavy flow of small commits too, and must not fall to an eighth. So such a flow is paced only while it has more work than at least seven other clients together.

| Share, without that condition | Render | Edit | Of the job's rate alone |
|---|---|---|---|
| Adaptive from two thirds, 33% in the median | 5.9 | 26 | 65% |
| **25% (chosen as its highest)** | 3.8 | 9 | 51% |
| 12.5%; 6% | 2.9; 2.4 | 8; 8 | 30%; 20% |

## `rewrite` and `upload`

Edits wait for the log's writes, on a virtual disk that is [slow after sustained writes](disk-stalls.md#a-third-cause-the-virtual-disks-write-budget), such as those of the job's period alone.
The rate says little: at 1,070 MB/s the p99 of a log write was 5 ms, and at 410 MB/s it was 17.

| Variant | Edit beside `rewrite` | Its rate | Edit beside `upload` | Its rate |
|---|---|---|---|---|
| Unchanged | 101, 115, 26, 43 | 43, 14, 18, 34% | 28, 31, 29 | 46, 89, 35% |
| A share of 40%; the same, and the stores wait for each chunk's write-back | 46; 52 | 33; 29% | 23; 446 | 111; 57% |
| A share of 40%, and parts of 128 KiB instead of 512 | | | 45 | 46% |
| No segment is deleted; the same with rarer checkpoints | 15; 23 | 12; 16% | 29 | 57% |
| Segments are truncated in steps of 2 MiB | 30 | 20% | | |
| The share grows by 1% in 100 ms instead of 3% | | | 12 | 64% |
| That, with a lowest share of 4%; the same without deletions | 14; 48 | 4; 34% | 23 | 65% |
| Growth by 1%, with waits for apply counted | 40, 94 | 17, 11% | 29, 30 | 42, 42% |

None was taken, since none differs by more than like periods do. I had expected the discards of deleted segments to cause the stalls, but no log write over 25 ms overlapped one.
Slower growth also fails `ProposalQueueTest`, in which a job must regain half of its rate within seconds. A lower floor holds the limit only by starving the job.

## `scan`

Edits keep their limit, and renders have 5.4 to 6.4 ms, with 12 or 13 of 32 cores idle. Slices of 20 µs instead of 60 gave 5.4, so they are not taken. The cause was not found.

## Operators' jobs

With 400,000 objects just dropped from the page cache, renders had 7.1 ms **without** a job, so this scenario cannot show that a job keeps the limit of 5.
They had 6.8 beside `verify` (28 MB/s), 9.7 beside a backup (162) and 10 beside a store copy (84), and edits 16, 15 and 25.

`verify` was not at the throttle's floor: the allowed rate was 124 MB/s in the median, and a fixed 200 gave only 30. It [read most ranges twice](bugs/bug-671-verify-reads-ranges-twice.md).
And it reads in OID order, so each object that the load has rewritten costs a direct read of its own, and a patched one three. Those reads were over 80% of its time in a profile on a busy host.
I had first blamed the noise in the throttle's baseline, but models with 2 to 10% of late rounds kept over 200 MiB/s.

## Overload

After 12 s at 9x, the last transaction ended 4.0 s later. Overlapping re-indexes commit one at a time, and each of 400 clients could keep one waiting reservation that was never shed.
That exemption now ends once 8 clients have several. This cause was read from the code. The next run, on a later commit, drained in 2.6 s, against a target of 2.

With 256 MiB of heap beside all four jobs, no transaction fails since [bug 670](bugs/bug-670-uploads-fill-the-spool.md) was fixed. Renders had 27 ms and edits 534.
