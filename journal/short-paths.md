# Shorter paths for a miss and a commit

## Problem

In release 0.3 a miss's round trip took 100 µs of CPU time and a commit 500. The kernel had 49% of `vandel`'s time, and sleeps and
wake-ups alone 18%. Profiles were flat: no Java method had over 2.5%. So the levers are the number of wake-ups, and where a thread waits.

| Per 1x of `vandel`, three servers | Cores | Floor, estimated |
|---|---|---|
| Clients: send, receive, epoll | 0.35 | 0.11 |
| Clients: parking and mounting virtual threads | 0.39 | 0.04 |
| Clients: the timers of timed parks | 0.21 | 0 |
| Servers: receive, reply | 0.35 | 0.11 |
| Raft and log writers, at 1.5x in all | 0.66 | Copies only; the rest is per entry |

## Method

Whole runs on a busy host differ by 15% and more, which hid every change below. `experiments/open-loop` offers one kind of transaction
from up to 200 clients. Two or three builds run at once and take turns with steps of 1 or 2 s, so that the host's load affects them alike.
Unless stated, figures are medians of three or five such steps on 4 CPUs of a busy host. A slice is one period of a thread on a CPU.
Counts of slices repeat within about 10%; tail latencies only show large effects.

## Untimed parks

A virtual thread's timed park wakes the JDK's timer thread when it starts and when it is cancelled. The timeout existed only to notice a
result that an `OutOfMemoryError` had lost. The session's watchdog now unparks its `ParkedThreads` every second instead.
Platform threads keep their timeout, which is cheap and needs no heap. So do virtual ones before the watchdog's first run and after its last.

| Commits a second | Client µs, before | After | Slices, before | After |
|---|---|---|---|---|
| 1,200 | 286 | 267 | 11.9 | 10.0 |
| 4,000 | 150 | 137 | 7.6 | 6.1 |
| 12,000 | 87 | 79 | 4.5 | 3.4 |

These include the next change. A prototype of the park alone saved 0.17 of 6.3 cores at 1x of `vandel`, in six pairs of six. Misses did not
gain here, because their callers poll or block instead.

## No `epoll_ctl` after each event

Registrations were one-shot, so every event cost a call to renew one. The prototype made them edge-triggered. That loses the end of a stream
that arrives with its last bytes, because a short read counts as having drained the socket. They are now level-triggered, and are withdrawn only
if the handler has not asked again by the time that it returns, as when a caller holds the session's lock. All `epoll_ctl` calls together had 2.1% of
the clients' profile before and 1.6% after. The rest is the two calls with which a caller takes and returns its socket.

## Paced log entries

At 1,200 commits a second nearly each has its own entry, and three servers spend 830 µs and 25 slices on it. Under saturation it is 125 µs and 4.

| Rule | Result |
|---|---|
| A fixed interval of 1 or 3 ms (prototype) | 0.06 or 0.39 cores less at 1x, but 3 ms raised the edit p50 from 3.8 to 5.4 ms |
| Wait while four commits are in flight, like PostgreSQL's `commit_siblings` | **No gain**: 435 against 446 µs at 4,000 a second. An entry takes 0.6 ms here, so four are in flight only once the CPUs are saturated, and then the queues batch anyway |
| An interval above some rate of commits | Not built. A few writers that wait for each result reach any such rate, and would lose most of it |
| **An interval while 48 clients commit within 25 ms** | Chosen. That is about 1.8x of either workload, so 1x has no delay |

| Servers' µs; slices; p50 in ms | No interval | 1 ms | 2 ms |
|---|---|---|---|
| 1,200 a second | 882; 25.1; 0.78 | 857; 25.3; 0.75 | |
| 3,000 | 457; 15.7; 1.4 | 396; 10.9; 1.7 | 319; 8.1; 2.3 |
| 4,000 | 421; 15.1; 1.1 | 308; 8.8; 1.6 | |
| 6,000 | 268; 9.6; 1.8 | 206; 6.0; 3.1 | 184; 4.9; 2.8 |

Barriers, other commands, full entries and commits that others may be waiting for are never delayed. The interval also bounds a standalone
server's second write, to its state file, at 1,000 a second.

## Polling

Servers polled until the whole host's load reached 85%. Confined to some CPUs beside CPU-bound processes, they therefore kept polling,
and each yield cost a time slice, whereas a sleeping thread is woken ahead of such a process. Callers suspended one of their permits for ten times a slow yield.
Both now use `CpuContention`, which looks only at the pollers' own yields, and doubles its suspensions. The thread that sampled the host's load is gone.

Callers also poll on seven eighths of the cores instead of three eighths, for 600 µs instead of 200, and yield after every try. That follows an earlier
experiment on 32 cores: at 6x the render p99 was 13 to 14 ms with 7, 12 or 18 permits, and 6.4 ms with 28, for the same CPU time. A caller that sleeps
is woken onto a busy CPU, and so keeps its transaction open longer, which takes permits from the next ones.

A standalone server that was told of 8 CPUs, so that it polls, and transactions of three misses. p50 / p99 in µs:

| | Before | After |
|---|---|---|
| 5,000 transactions a second | 174 / 1,021 | 139 / 1,450 |
| 16,000 | 177 / 5,237 | 104 / 3,407 |
| 5,000 beside one CPU-bound process | 192 / 1,080 | 136 / 1,326 |
| 5,000 beside four | **4,466** / 12,467 | 132 / 4,883 |
| 5,000 commits beside four | **6,302** / 28,914 | 2,335 / 26,974 |

The old server is slow there only while the rest of its host is idle enough. In a repetition on a fuller host it did not poll, and had a p50 of 316 µs.

On 32 cores, variants took turns with steps of 4 s in one run. All had `CpuContention`. Each cell has the render p99 in ms of three steps with less than a core of steal time:

| Callers | `publishing`, standalone, 8x | Client cores | `vandel`, 1 million objects, 4x | Client cores |
|---|---|---|---|---|
| As chosen | 1.6, 4.6, 1.2 | 9.2 to 10.0 | 3.4, 3.2, 10.9 | 10.8 to 10.9 |
| Three eighths, 200 µs | 1.1, 1.3, 1.4 | 9.6 to 10.0 | 5.3, 3.8, 3.6 | 10.5 to 11.6 |
| As chosen, and no poller is ever suspended | 1.1, 0.9, 1.1 | 9.3 to 9.5 | 3.3, 3.4, 2.7 | 9.9 to 10.7 |
| No caller polls | 1.0, 1.3, 1.8 | 8.8 to 9.7 | 4.3, 4.6, 15.9 | 9.8 to 10.0 |

**The earlier gain from more permits was not confirmed**: no variant differs beyond the noise. Never suspending had the best renders in both workloads, so the threshold of one slow
yield in eight may be too low for a well used host. In an overloaded run, the chosen callers used about 3 cores more than the other limits or no polling did. At 1x of `vandel`,
one step each, the render p99 was 2.9 ms with either limit, 3.9 without polling callers, and 4.5 without any polling, which saved the servers 1.6 cores.

## Vote checks

In release 0.3, `RequiredNodes` took 19% of a `publishing` server, and 37% with a heap of 1 GiB, where the word index's leaves were not cached.
We had planned to track which maps are wholly in memory. Sorted runs made that unnecessary: their entries need no node. Decoding and checking a
vote is now under 2% of that server, and the whole commit loop 6%.

A standalone server's second write, to `state`, takes 3.5%. It stays. A write in parallel with the record would prove only the intent to write it, and then a missing
record is again ambiguous. Pacing bounds its cost instead.

## What is left

| Where | Finding |
|---|---|
| A miss on the server | 15 µs, of which 85% are `send`, `epoll_wait`, `recv` and `preadv2`. The codecs and the session take about 2 µs |
| A miss in the client | `StackProbe` is the largest Java method, with 1.4 µs. Frames of 62 arguments took 0.8 µs, but a compiler that inlines one level halves the stack that they cover. Not taken |
| The commit loop | About 9 µs for a small commit, so 28,000 a second take a quarter of it. On 32 cores, 10x of `publishing` used 0.30 cores there and 0.41 in apply |
| A re-index | It holds its 300 locks for about 8.5 ms on a busy host: 2.3 to load and change them, 1.9 to send and decode, 3.7 to log and apply. Most pairs of re-indexes share an object, so they take turns. With 500,000 objects, 5x collapsed on those locks |
| The servers' collector | ZGC, generational Shenandoah and G1 took 64, 62 and 53 µs a commit in one noisy comparison. On 32 cores, Shenandoah with a pre-touched heap showed no gain, in a run that those locks dominated. ZGC stays |
| First touches of memory | The launcher now touches the load generator's heap before the load, which an earlier five-minute run had shown to cause its first slow period. Not timed again. A server's heap is not touched, because that delays every restart |

## Deltas in the log: not built

A prototype cut the log from 17 to 7.6 MB/s per 1x, and saved no CPU time. The disk here limits [distinct blocks](disk-stalls.md), of which the log's
reused files have 8%, and the store [already writes deltas](patches.md#plain-objects). Every apply thread would spend 6 µs more on each object, and a cold standby
would read a base that it otherwise never needs. They would pay on slow links (30 MB/s carry 1.7x of whole writes, and 4x of deltas), and on disks that limit bytes.

If they are built, the primary should make each delta from the whole vote, so that it is right by construction, and only for a recently written base. Apply should resolve it on the prefetch stage.
A damaged base must not stop apply, so the store would need a record for a version whose bytes are lost. A standalone server has no peer to repair from, and should log whole versions.
