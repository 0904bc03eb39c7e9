# Measuring flow control

`bench batch` and `bench overload` ran on a 32-core machine against release 0.3, to which the two scenarios were added.
Each cell is **one run** with periods of 4 to 7 s, so it shows collapses and large effects, and no more. Latencies are the fleet's, in ms.
`vandel` had 300,000 objects of full size. A script sampled each server thread's CPU time, and timed an unrelated synchronous write of 4 KiB.

## Faults of the scenarios

| Fault | Change |
|---|---|
| The generator ran under G1, unlike that of the other benchmarks | The launcher gives it the concurrent collector |
| `publishing` began at its full rate in interpreted code | It rises in steps |
| Overloaded writers shared the renders' limit of running transactions, and refused renders were not counted | Renders have their own generator, and their failures have a target |
| Goodput was averaged until the last transaction ended, so it measured the draining of re-indexes | It is taken while load is offered. Draining has its own target |

One fault remains. From 4x on, the generator takes 13 to 16 cores and the machine has few idle ones, so the render latencies
of `overload` include its own queues. Separating them needs a second machine.

## Jobs beside `vandel` at 1x

Edit p50/p99, render p99, and the job's share of its rate alone. Steal time was at most 0.2 cores.

| Job | 0.3 | 9cb4614f: admission by apply time | e04b5e16: spool, spaced jobs |
|---|---|---|---|
| None | 2.3/13, 10 | 2.0/6.6, 3.5 | 2.2/8.0, 3.9 |
| `map` | 1,850/20,103, 371; 586 failed | 26/328, 8.6, 100% | 21/425, 8.6, 95% |
| `rewrite` | 224/1,166, 9.1 | 29/266, 6.0, 56% | 16/100, 16, 56% |
| `upload` | 26/1,041, 5.0 | 29/90, 5.7, 100% | 23/84, 23, 88% |
| `scan` | The run timed out before it | 3.2/11, 6.6, 104% | Not run |
| All four, 256 MiB of heap | Not run | Not run | 1,425/12,509, 267; 145 failed; timed out before the check |

- One commit of `map` is 32 ms of apply, which nothing can pass. No order of admission gives an edit p99 of 20 ms beside it.
- Beside `rewrite` and `upload`, the apply thread is at most 20% busy. The one disk of all three servers takes 620 to 760 MB/s, and the
  unrelated write has a p99 of 23 to 95 ms instead of 1 to 2. A window on apply time does not see that, which led to the spacing of jobs.
- At 9cb4614f a job was refused with `DISK_FULL` while 60 GB were free. The probable cause is the bound of 1.3 GB on the nodes of each
  of 96 validated `map` commits. It did not recur once few commits of a client were validated at a time.

## Jobs beside `publishing` at 3x

With 20,000 or 30,000 articles, whose most edited one is about twice as contended as among 100,000. Edit p50/p99 in seconds.

| Commit | `reindex` | `map` | Samples of the commit thread |
|---|---|---|---|
| 0.3 | 22/32; 13,759 failed; 8 lapses | Not run | |
| 9cb4614f | 1.0/28; 400 failed | 16/29; 17,075 failed | |
| a9910417 | 19/32; 2,500 failed (`--job-size 0.3`) | 22/41; 11,758 failed | `reindex`: 54% in packed locks. `map`: 68% in [`RecentKeys`](key-validation.md#votes-that-have-queued-for-seconds). Both may include the job's period alone |
| e04b5e16 | 15/37; 8,938 failed | Timed out before it | 33% in scanning a lock's queue, 11% in formatting refusals of renewals |

`rewrite` at 9cb4614f gave edits 12/625 ms. All runs but the first timed out before their checks. Steal time was at most 0.8 cores, except 1.6
in one period without a job. Removing the two hot spots did not end the collapse, which was my wrong guess. Reading the code then suggested
a convoy: a vote that waits in encoded form cannot be rejected early, so each stale one must get all its locks and be decoded again before it fails.
A full spool encodes every vote, and votes that waited for locks were never shed. A standalone server on 4 cores did not collapse at 0.3x.

## Overload of `vandel`

| Commit | Load | Goodput | Draining | Longest single commit | Only writes: render p99 |
|---|---|---|---|---|---|
| 0.3 | 12x, 20 s | 93%, with the draining | 27 s | 0.46 s | 43 |
| 9cb4614f | 12x, 20 s | 85%, with the draining | 26 s | 2.2 s | 55 |
| a9910417 | 12x, 14 s | Timed out; steal time 1.6 to 2.2 | Re-index p99 of 11 s at 8x, since `run` retried shed commits | | |
| e04b5e16 | 9x, 12 s | 100% of a peak that had steal time 1 to 2 | 32 s | 11.4 s | |

Re-indexes conflict with each other and queue for reservations long before a server is busy.
With empty caches, the render p99 was 4.2 (0.3) and 4.6 (9cb4614f) in the first 6 s, and nothing failed.

## After shedding the votes that wait for locks

69de3be6 sheds votes that queue for a contended lock or overflow a congested spool. [figures-0.4.md](figures-0.4.md#flow-control) has its four runs.

- At 9x, draining fell from 32 to 5.4 s, and the longest single commit from 11.4 to 0.14 s. That supports the convoy, without proving it.
- With 256 MiB, the edit p99 fell from 12.5 to 1.4 s. But 1,209 transactions failed, mostly because the spool was congested: the jobs' load gets other clients refused.
- `publishing` beside `reindex` drains in 3 s instead of 34, but still fails 6,244 transactions, with the commit thread at 70%. Steal time was 4.7 cores, so the run
  does not count. Why a job of about 600 small commits a second overloads it is not known.
- `scan` alone reached 615,000 objects a second, against 1.1 to 1.5 million in other runs, and edits beside it were slower than at 9cb4614f. It followed `upload`,
  whose writes may still have been reclaimed: the unrelated write had a p99 of 15 ms. A regression is not ruled out.
- The render p99 beside `rewrite` and `upload` was 6 ms at 9cb4614f and 16 to 23 ms in both later commits. The cause was not found.

## The ordinary path

5fd83e5e has credit and the spool. [figures-0.4.md](figures-0.4.md#5fd83e5e-against-03) has its comparison with 0.3. The servers' CPU time on `vandel` was
above the range of 0.3 in all three runs, by 2% in the median. That was not profiled. The first `vandel` run of 0.3 missed its limits without steal time in the measured period.

That comparison replaced the following one of 0.2 and 0.3, at 3x with periods of 15 s. Figures in parentheses had over one core of steal time.

| At 3x | 0.2 | 0.3 |
|---|---|---|
| `vandel`, render p99 | 7.1, 7.1, 4.2 | 8.0, 5.0, 4.5 |
| `vandel`, edit p50 | 3.7, 3.0, 2.3 | 3.5, 2.4, 2.4 |
| `vandel`, edit p99 | 29, 14, 9.9 | 42, 12, 11 |
| `publishing`, render p99 | 8.2, (7.5), 1.7 | 2.4, 2.4, 3.5 |
| `publishing`, edit p50 | 2.5, (4.5), 1.9 | 3.4, 3.3, 3.8 |
| `publishing`, edit p99 | 14, (22), 6.9 | 13, 22, 24 |
