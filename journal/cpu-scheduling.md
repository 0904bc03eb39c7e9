# CPU scheduling near the limit

## Problem

Standalone `publishing` held 8x, and failed at 10x to 12x with about 23 of 32 cores busy and no thread saturated. Its profile was flat. At 10x:

| Cores | Clients | Server |
|---|---|---|
| All | 12.6 | 9.1 |
| Yielding and empty reads while polling | 2.5 | 4.0 |
| The virtual threads' scheduler: parking, waking, scanning | 2.1, and 0.4 in the dispatcher | |
| Socket calls that move data | 1.3 | 1.3 |
| The largest Java method | 0.14 | |

## Method

Variants took turns within one run on a quiet machine (32 EPYC cores, Linux 6.18), in steps of 4 to 6 s. Temporary code switched them. It also timed
the stages of a commit, and each thread's time in run queues from `schedstat`. **Each cell below is one step, and like steps differ by a factor of two, so only
large effects count.** Latencies are the p99 of renders / edits, in ms. These steps were not checked.

## What we found

- **Threads wait for a CPU while 7 to 9 CPUs are idle.** At 14x, 11 to 17 threads were in run queues on average. The busy cores never exceeded 27, even at 18x. We think that
  Linux's search for an idle CPU at a wake-up, which it shortens as utilization rises, is the cause; that was not traced. So each wake-up risks a wait of one time slice,
  and polling, which raises utilization, makes that more likely for everyone.
- **Spinning callers cause the collapse.** Once replies slow down, each caller spins for its whole 600 µs on a carrier. The clients then took 17 to 19 cores instead of 14 to 15, and the server lost 1.5.
- **Installing merges is the longest stage of a commit.** Storing one tick's merges took up to 15 ms in most steps, and the p99 from proposal to apply was 11 ms or more. Apply never waited over 1 ms for a merge, and a log write's p99 was 3 to 4 ms.

## Options

| At 14x | Server on ZGC, 32 client loops | On Shenandoah, 6 loops |
|---|---|---|
| Callers spin and block carriers, as before | 195 / 261; with short slices 82 / 122 | With short slices 174 / 197 |
| Callers always park | With short slices 36 / 99 | 7.5 / 22 |
| The same, with 12 carriers instead of 32 | 30 / 79 | 5.3 / 17; at 16x 8.6 / 30 |
| The same, with 32 carriers that never preempt (`SCHED_BATCH`) | 12 / 39 | |
| Reads on a pool of 12 platform threads | 451 | At 16x 332 / 801 |

| At 12x, on ZGC with 32 client loops | |
|---|---|
| As before | 8.8 / 34 |
| No spinning; carriers block | 26 / 69, with 2.2 cores of steal time |
| Callers park | 24 / 58 |
| The server does not poll either | 19 / 51; with 16 server loops 18 / 82 |
| Callers park; short slices for the commit path, and background threads never preempt | 3.5 / 18 |
| A platform thread for each transaction, which blocks on its socket, as PostgreSQL's driver does | 114 / 147; without the server's polling 21 / 48; and with short slices 8.8 / 53 |

With callers that park, 5 or 6 client loops instead of 32 cut the context switches from 3.1 to about 2 for each transaction.

## Decisions

| Change | Rule |
|---|---|
| **Callers spin or block a carrier only while few wait** | `CpuBudget` counts every caller that waits for a read, parked ones too. Above three eighths of the cores, all park. Parking lengthens the waits, so the switch does not oscillate. A limit on the spinners alone keeps their waste: 8 of them had 8.4 / 50 at 12x |
| **A client loop for every two cores** | An [earlier comparison](caller-reads.md#the-fleet) had 4 loops collapse on `vandel`, and 8 hold. The result below has 8, and says why there are now 16 |
| **Short time slices for the commit path, and `SCHED_BATCH` for background threads** | `ThreadPriorities`. Neither needs a privilege. An [earlier try](server-request-path.md#polling-on-both-sides) of short slices showed no gain |
| **A tick installs about 4 MiB of merges, or one larger merge** | Before, up to three of 6 MiB. Bulk writes keep that limit, since they are bound by merges |

**The number of carriers is the application's.** Twelve instead of 32 cut the threads in run queues from 11 to 2, because a task then waits in the pool's queue, which any free carrier serves,
instead of behind one CPU. The library must not change that setting, and the score counts only defaults, so the benchmark does not set it. [The client's page](../docs/client.md#threads) recommends it for a shared host.

## Result

14def662 with the same switches, on another host, with at most 0.3 cores of steal time unless stated. The changes were not separated again.

| Standalone | 12x | 14x | 16x |
|---|---|---|---|
| **Defaults** | 3.6 / 15; 4.0 / 26. 13.4 + 9.6 cores | 24 / 69 | |
| Callers always park | | 37 / 204 | |
| The server does not poll; its loops and the clients' have short slices | | 5.8 / 23; 14.5 + 7.6 cores | |
| The server on Shenandoah | 10 / 52; 8.5 / 31, with 1.2 cores of steal time | 24 / 80; without polling and with short slices 19 / 61 | 30 / 107 |
| The same with 14 loops | 7.2 / 64 | 11 / 74; 53 / 1,139, without polling | 24 / 328 |

**12x held in one step of two**, where it had 8.8 to 14 / 34 to 36 before. A transaction takes about 255 µs of the clients and 185 of the server, or 1.9 cores for each 1x, against 2.3 at 10x before.
The longest installation of merges in a step still took 9 to 16 ms, most of it CPU time, so **their new limit showed no clear gain**.

**The server stays on ZGC.** Shenandoah's good steps above had a fixed, pre-touched heap of 6 GiB with huge pages. With the default heap, and a young collection every second to bound its garbage,
the collectors took 1.9 to 2.6 cores instead of 0.7, and the server 9 to 11 GB instead of 4.6.

**`vandel` may pay for the fewer loops.** At 5x its clients' CPU time fell from 616 to 536 µs, but the render p99 of its quietest periods rose from 2.3 to 3.1 ms to 5.3 to 7. The hosts differed, and each of the 8 loops was 56% busy.
On a third host, 32 loops with unlimited spinning again had 3.1 ms. [Steal time spoiled](figures-0.4.md#later-runs) the direct comparisons of 8 and 16 loops. With 16, `publishing` held 12x for 30 s, with 4.4 / 18 and every answer checked.
So there are 16, which should halve each loop's utilization. **Whether that restores the tail of `vandel` is not measured.** If it does not, the limit on waiting callers is the other suspect.

## A shorter poll on the servers

At 1x of `vandel` a server's event loop gets a request about every 400 µs, so a poll of 500 µs hardly ever ended. A limit that follows the load was the plan; a shorter fixed one gains as much at both ends.
Three servers, in one run for each workload, with steps of 7 or 8 s. Each cell has the p99 of renders / edits, and the servers' cores.

| The poll's limit | `vandel`, 1 million objects, 1x | 4x | `publishing`, 10x, with 1.0 to 1.8 cores of steal time |
|---|---|---|---|
| 500 µs | 2.9 / 6.5; 4.7. 2.9 / 6.0; 4.6 | 5.2 / 13; 10.3 | With short slices 32 / 74; 11.6 |
| **150 µs** | 3.2 / 6.5; 3.7. 3.1 / 6.2; 3.6 | 4.3 / 12; 8.9 | 100 µs and short slices: 19 / 46; 10.3 |
| 50 µs | 3.4 / 6.7; 3.6 | | |
| No poll, and short slices | 3.5 / 6.5; 3.6 | 6.4 / 13; 7.5 | 38 / 85; 9.7 |

So 150 µs saves a core at 1x, for about 0.2 ms of the render p99. Without any poll the servers save no more there, and near the limit the clients spend what the servers save. Callers that do not spin
saved nothing at 1x, and had 4.0 ms. The same run's first step, with the JIT compilers still busy, took 8.8 cores in all, and later ones 7.6 before this change and 6.6 after it.

**Near the limit of `publishing`, a later run did not confirm a gain in latency.** The shorter poll still saved 0.5 to 1.5 cores. Render p99 in ms, in the order of the steps, with 500 µs in brackets:
three servers at 10x had 27, 21, 13 with short slices, and [11]; a standalone one had 6.7 and [11] at 12x, and 43, 38 with short slices, [15] and 8.4 at 14x.
Three servers at 8x had 6.9 / 24 and 6.1 / 24, with 0.9 and 1.5 cores of steal time.

## Slow renders follow the collectors

The same run sampled every thread's CPU time each 25 ms, and sorted the samples by whether over a tenth of their renders exceeded 5 ms. Cores in the slow samples, and in the others:

| | Slow samples | The servers' ZGC | The clients' Shenandoah | Idle CPUs |
|---|---|---|---|---|
| Three servers, 8x | 4% | 3.2; 0.5 | 1.2; below 0.3 | 6.4; 10.1 |
| Three servers, 10x | 21% | 1.8; 0.5 | 0.7; below 0.3 | 7.0; 9.1 |
| Standalone, 14x | 22% | 1.8; 0.2 | 1.1; below 0.3 | 5.7; 8.7 |

A render's start was at most 2.3 ms late at p99, so the rest of its tail is waiting for replies. **ZGC runs each of these young collections with all its workers, which are 8 on 32 cores.**
It chooses fewer only after three warm-up cycles, at 10, 20 and 30% of the maximum heap, and a server with the default heap rarely gets there. The log of a small run had 8 workers in 103 of 104 collections.

| Option | Result | Verdict |
|---|---|---|
| `-XX:ConcGCThreads=2` | At 1x on five busy cores, ZGC took 0.073 cores instead of 0.086 | It should spread the bursts. Not taken, since neither its latency on 32 cores nor large commits were measured |
| `-XX:MaxTenuringThreshold=1` | There 0.046 cores, and 18 instead of 60 MB to mark, but 7.2 instead of 3.9 MB promoted a second | Not taken: the heap grows faster |
| Six event loops for each of three servers, instead of three | At 10x, render p99 of 7.1 to 12 ms in four steps, against 11 to 27 in another run, for about a core more | Not taken without a run of `vandel` |

## The limit on waiting callers

The limit, not the number of loops, had lengthened the tail of `vandel`. On 10866438, the limit changed between steps of 5 s, in runs with 16, 32 and 8 loops. Cells are the p99 of renders in ms.

| Waiting callers | 12 | 20 | Unlimited |
|---|---|---|---|
| `vandel` at 4x: 16; 32; 8 loops | 5.3, 3.7; 3.1, 2.7; 4.2, 3.6 | 3.3; 2.8; 2.8 | 3.3, 2.6; 2.6, 2.6; 4.1, 2.4 |
| At 5x: 32; 8 loops (steal time spoiled 16) | 4.6, 5.7; 5.6, 12 | 4.9, 5.0; 5.5, 4.4 | 4.0, 3.4; 4.0, 3.1 |
| Standalone `publishing` at 12x: 16; 32 loops | 4.9, 6.4, 6.4; 24, 5.1, 16 | 3.9, 11, 4.8; 6.7, 13, 9.9 | Not run: it collapses, as above |

The limit is now five eighths of the cores, which is 20 here. That gains part of the difference, within much noise, and shows no cost on `publishing`. There are still 16 loops.

## What is left

- **The collectors' bursts**, above. The congestion of three servers from 8x on had [another cause](early-votes.md).
- **Installing a merge** copies up to 6 MiB twice on the apply thread of a standalone server.

## Beside CPU-bound processes

`experiments/open-loop`, 4991a48d and 14def662 alternately, on 4 CPUs of a very busy host, with a server that polls. p50 in µs of three steps:

| | Before | After |
|---|---|---|
| 5,000 transactions of three misses a second | 191 to 347 | 222 to 261 |
| The same beside four CPU-bound processes | 261 to 549 | 223 to 320 |
| 3,000 commits a second beside them | 4,104 to 5,427 | 3,490 to 4,474 |

## Wrong guesses

- Platform threads would be cheaper, since they skip the carriers' pool. They used as much CPU time, and had longer tails.
- The server's collector would be the next gain.
- The edit p99 would come from late merges, the log's two writes or its pacing. None of them showed.
