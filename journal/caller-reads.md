# The caller reads its own reply

## Problem

With default settings, 4bc15b7 had a render p99 of 2.5 to 9 ms at 1x, depending on the host, and never held 3x. A cache miss
woke four threads. The average render misses 6.1 times and the render at p99 26 times, so a p99 of 1.5 ms leaves 55 µs for each.

A trace of all hand-offs on 20 cores divided the time of the renders between p98 and p99.8 like this:

| | 1x (p99 6.6 ms) | 3x (p99 75 ms) |
|---|---|---|
| Running, at the median cost of a miss | 30% | 18% with the next row |
| Running longer: head-of-line blocking, steal time | 18% | |
| Waking an idle virtual CPU (median 36 µs, p99 340) | 27% | 0.5% |
| In run queues | 19% | 80% |
| G1 pauses, generator and servers | 3.7%, 0.9% | 0.9%, 0.5% |

At 70% utilization, 44% of wake-ups chose a busy CPU although four were idle, and waited 5 ms at p99. Both main causes grow
with the number of wake-ups, so the design minimizes that.

## Prototypes

An echo service compared 15 threading designs: chains of 6.6 dependent requests, 3 KiB replies, virtual threads, 20 cores.
Each cell has the median of three runs for the chain's p99 in ms, and the CPU time of both ends per request in µs.

| Client | 20,000/s | 70,000/s | 250,000/s |
|---|---|---|---|
| Four hand-offs, polling loops | 4.3, 460 | 3.6, 191 | 13, 75 |
| Four hand-offs, no polling | 10, 355 | 6.3, 167 | 21, 73 |
| The caller only writes | 5.1, 262 | 4.1, 143 | 6.1, 71 |
| It reads, parked in the JDK's poller | 4.2, 309 | 4.3, 146 | 6.3, 67 |
| It polls for 50 µs, then parks | 3.0, 251 | 3.1, 136 | 7.4, 74 |
| It polls for 50 µs, then blocks its carrier | 1.5, 218 | 2.2, 123 | 104, 73 |
| It blocks its carrier | 7.6, 294 | 4.8, 130 | 130, 68 |
| The same, against a server thread per connection | 3.1, 211 | 3.1, 117 | 2.6, 65 |
| A platform thread blocks | 5.0, 238 | 4.5, 125 | 5.2, 65 |

A rough version in the product then added one change at a time. Render p99 in ms, three runs on 20 cores with ZGC:

| | 1x | 3x |
|---|---|---|
| Four hand-offs | 2.6, 5.6, 4.3 | 22, 44, 12 |
| The caller writes | 3.4, 7.2, 4.2 | 15, 39, 15 |
| It also reads, blocking | 2.4, 3.7, 3.0 | 5.3, 12, 5.1 |
| It first polls for 100 µs | 1.6, 3.3, 1.8 | 4.6, 17, 5.3 |
| And a fan-out every 30 ms | 1.5, 2.3, 1.8 | 3.1, 9.5, 3.3 |

On 32 cores it had 1.5, 1.6 and 3.5 ms at 1x, 1.9, 1.7 and 8.8 at 3x, and 5.2, 3.5 and 16 at 5x. The alternated runs of 4bc15b7
had 2.8, 2.5 and 9.0; 5.7, 5.5 and 12.5; and 25, 18 and 84. Each third run lost about four cores to steal time.

What failed there: writing without reading; blocking carriers without a time limit; polling without a yield (31 ms against 10
at 3x); scheduler slices of 100 µs (12 against 8); ZGC alone (31 at 3x). With a round trip 200 µs longer, every design had 11 to
12 ms at 1x, so only fewer misses help on a real network.

## Design

- **A lock that nobody waits for.** `SerialExecutor` runs a task on its submitter, or leaves it to the current holder. An event
  loop therefore never blocks on a descheduled caller, and `Session` and the simulation did not change. A caller does at most 16
  tasks before it passes the queue to the loop. Lincheck explores three threads on it.
- **epoll through the foreign function API.** The caller must take its socket out of the loop's set, or the reply wakes the loop
  too. A JDK selector applies that change only when its own thread runs, and does not expose the descriptor. Suspending lazily
  would cost two wake-ups per render and one per millisecond; this was reasoned, not built. Other platforms use a selector and
  accept the wake-up. A loop that finds the lock taken withdraws the socket, and so does not spin.
- **One reader at a time.** With several, one could take the reply of another that is blocked in `ppoll`. The others park.
- **Bounded phases.** Polling and blocking each end after a fixed time, are limited across the JVM, and are skipped after recent
  failures, with a probe every 32 waits. Commits keep a history of their own, since they wait for a disk.
- **Interrupts.** No call is an interruptible channel operation, so an interrupt only ends the caller's wait.

Moving work onto application threads had consequences that the prototype did not show:

- `watermarkObserver` is application code. It now runs on the loop after the lock is released.
- A recursion that loads objects overflows its stack in its deepest call, which is a miss. Without a guard, the test for that sent
  half a frame to the server. `StackProbe` uses 20 KiB of stack first, so that the error precedes the lock.
- The class loader stayed reachable after `close()` even without threads and Netty. A heap dump showed a soft reference in
  `java.lang.runtime.ObjectMethods` to the last record whose generated `equals` had been linked. The two records that a
  connection compares now have their own. Other records can still cause it, until the collector needs the memory.

## Results

### One client

`experiments/client-costs/run`, with 2 KB objects. Two runs of each version ran at once on separate sets of 8 CPUs, on a host
with a load average of 20 to 27. The counts are reliable, and the times only indicative.

| A miss | Version | p50, µs | p99, µs | Client CPU, µs | Sleeps |
|---|---|---|---|---|---|
| Platform thread | 4bc15b7 | 90, 115 | 480, 717 | 121, 145 | 1.3, 1.7 |
| | New | 60, 69 | 248, 223 | 65, 73 | 0.06, 0.07 |
| Virtual thread | 4bc15b7 | 95, 211 | 505, 672 | 151, 192 | 1.3, 2.0 |
| | New | 93, 80 | 162, 165 | 90, 81 | 0.01, 0.02 |
| Virtual, beside 8 CPU-bound processes | 4bc15b7 | 110, 82 | 6,802, 3,312 | 101, 78 | 2.8, 2.2 |
| | New | 73, 78 | 3,363, 3,716 | 53, 70 | 1.0, 1.0 |

Beside the CPU-bound processes the client stops polling, blocks once per miss, and uses less CPU than before. A miss allocates
about 4,000 bytes and a hit 272 in both versions. A commit allocates 10,000 bytes instead of 8,800, and sleeps 1.6 times instead
of 3.2 on a platform thread, or 2.3 instead of 2.6 on a virtual one.

### The fleet

`tidemark bench --objects 500000 --cache-size 7MiB --scale 2,4,6 --keep-going --warm-up 14s --duration 7s`, on a quiet machine
with 32 cores, with G1 and the servers still on Netty. One run each, so small differences mean nothing. Render p50 / p99 in ms:

| Polling callers | Blocked carriers | Loops | 2x | 4x | 6x | Client cores at 2x |
|---|---|---|---|---|---|---|
| Netty client, with 0.7 to 2.2 cores of steal time | | 16 | 1.3 / 8.5 | 2.1 / 20 | 11 / 125 | 9.6 |
| 0 | 0 | 8 | 1.2 / 7.9 | 2.1 / 31 | 7.2 / 106 | 7.1 |
| 16 | 0 | 8 | 0.6 / 5.3 | 1.8 / 22 | 5.9 / 116 | 5.7 |
| 16 | 0 | 4 | 0.7 / 14 | 24 / 219 | 94 / 976 | 5.8 |
| 8 | 8 | 8 | 0.8 / 5.4 | 1.6 / 15 | 5.2 / 75 | 5.8 |
| 0 | 16 | 8 | 0.9 / 5.1 | 1.2 / 9.9 | 2.9 / 31 | 5.4 |

Two guesses were wrong. Few loops seemed enough once callers read, but slow replies make callers park, which loads the loops,
which slows the replies. So there is a loop for each CPU. And polling was expected to beat blocking, but it does so only while
CPUs are idle. So half of the carriers may block. A quarter polled in these
runs; [later ones](server-request-path.md#polling-on-both-sides) raised that share.

## Where the client's CPU time goes

`perf` of the generator at 2x, on a busy host, so that most callers parked:

| | Share |
|---|---|
| `send`, which on loopback includes delivery and the server's wake-up | 15% |
| Futex calls: parking and waking carriers | 12% |
| Mounting virtual threads, and the carriers' search for work | about 6% |
| `recv`, `ppoll` and `epoll_wait` | 7% |
| Cache lookups; installs with eviction | 6%; 4.5% |
| Decoding and filtering invalidations, about 30 ns for each OID and client | 4% |
| LZ4 | 3% |

No Java method has more than 4% by itself. Of the allocation, 39% is the compressed and the plain copy of each loaded object, and
17% is the benchmark's own checksum. The remaining lever is the number of misses, not their cost.
