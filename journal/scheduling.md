# What sets the render p99

A render at the 99th percentile makes 10 to 14 dependent misses, not the 20 that we had estimated.
Its time is therefore mostly queueing. This entry follows that queueing. All figures are from one
32-core virtual machine with three servers and 400 clients, in ms.

## The machine's speed varies

The same build gave a render p99 of 2.9 and of 32 ms at scale 5, seconds apart, with no steal time. A
small probe beside each step explained it. It times a dependent random read in 128 MiB of huge pages,
and a loop of independent additions.

| Probe | Quiet host | Busy host |
|---|---|---|
| Memory latency | 160 to 210 ns | 280 to 390 ns |
| Addition loop | 0.76 to 0.9 ns | 1.05 to 1.25 ns |

The probe also read high with our load stopped, so other tenants share the cores and the memory system.
With 400 caches nearly every step of a load misses the CPU caches, so the cost of a miss follows the
probe. Three early comparisons were spoilt by this before we alternated settings within one process
and recorded the probe.

## Settings, alternated

Scale 5, five rounds of 2 s for each setting, 9 client loops, 7 carriers, 2 loops a server. The host was
busy in most steps.

| Setting | Render p99, each round | Median |
|---|---|---|
| No polling | 18, 13, 26, 26, 17 | 18 |
| All loops poll for 200 µs, with a yield | 6.2, 11, 22, 14, 11 | 11 |
| The same without the yield | 8.6, 9.1, 4.5, 15, 16 | 9.1 |
| Only client and session loops poll, without the yield | 13, 11, 6.9, 14, 31 | 13 |
| That, and callers poll | 8.8, 13, 4.8, 16, 18 | 13 |
| That without callers, and scheduler slices of 100 µs (`sched_setattr`) | 12, 15, 4.1, 17, 13 | 13 |
| Loops and carriers pinned to their own CPUs | 7.5, 24, 4.7, 7.0, 8.8 | 7.5 |
| Pinned, and callers poll | 6.5, 9.2, 5.1, 6.2, 6.8 | 6.5 |

Unpinned, event loops spent a tenth of their time runnable but waiting, in stalls of 1 ms or more, while
a quarter of the CPUs idled: this kernel packs threads onto few CPUs. Pinning removes that. It belongs
to the benchmark (`--pin-threads`), because only there do 403 hosts share one scheduler. Polling callers
help only on pinned carriers, so that is a switch.

With pinned threads, G1's pauses of 8 to 13 ms covered about 1% of the time, which is the p99. ZGC has
none. Generational Shenandoah with huge pages was no better than ZGC without them (15 to 31 against 9 to
18 at scale 6, not alternated).

## Long jobs on event loops

We then split the slowest renders' time by cause. We had expected large objects, which one render in 60
reads. They were 2% of the time. The time was in ordinary misses that took 130 to 290 µs instead of 45,
several in a row, behind long jobs:

| Job | Held its loop for | Now |
|---|---|---|
| A re-index's load of 100 objects | About 0.5 ms | Slices of 60 µs |
| Invalidations or pongs for all clients of a loop | 0.3 to 0.7 ms | At most 12 slices |
| A large vote or reply | Up to 256 KiB at once | One chunk of 64 KiB |
| Installing a re-index's 300 versions | About 1.5 ms | 16 at a time |

The durations are estimates from the cost per object; server loops measurably spent 1.7% of their time
in iterations of 1 to 2 ms. The chunks were already meant to share the loop, but did not: Netty runs a
task from `execute` before it reads any socket. Only a scheduled task waits for input.

The first version flushed four clients a slice. With 4,000 clients that raised the visibility p99 from
33-44 to 48-74 ms (one run each), so the slice now grows with the number of clients.

After this, up to 70% of the slowest renders' time was the load generator starting late on the shared
CPUs. One pinned dispatcher for 50,000 arrivals a second replaced one unpinned for 12,000, which took the
render p99 at scale 6 on a quiet host from 4.4 to 2.5.

## Yielding is dangerous

A five-minute run had stalls of 300 ms and more whenever a compiler ran in the idle scheduling class on
the pinned CPUs. Each yield of a polling loop gave that thread a whole time slice. A busy application
server would do the same to its client's loop. Render p99 at scale 1, with everything on 8 cores:

| Polling for 100 µs | Four rounds (the first of the last two rows on a busy host) | Client cores |
|---|---|---|
| None | 5.3, 3.9, 5.1, 6.2 | 2.2 to 2.6 |
| Without a yield | 17, 9.1, 5.0, 9.8 | 3.0 to 3.5 |
| With a yield | 55, 5.2, 3.1, 3.9 | 2.8 to 3.5 |
| With a yield, suspended after one of 20 µs | 31, 4.4, 3.4, 4.1 | 2.3 to 3.3 |

So the default still yields, but suspends polling for 100 times the length of a slow yield. A threshold
of 20 µs also tripped on the caller that the loop had just woken, and an idle miss took 61 to 95 µs. With
500 µs it takes 37 to 51 µs. At first an explicit `tidemark.pollMicros` meant that the CPUs are reserved, and
never yielded; the next section says why that is now a switch of its own.

## What the slices and the polling cost

Each comparison alternated three runs of commit 644f968 with three of the fix, on 8-core virtual machines.

| Measurement | Before | After |
|---|---|---|
| `restart-storm`, first to last of 400 clients, nine restarts | 0.48 to 0.54 s | 0.05 to 0.08 s |
| The same, until all serve | 2.1 to 2.4 s | 1.3 to 2.3 s |
| Idle commit with `tidemark.pollMicros=600`, p50 | 2.08, 1.82, 2.07 ms | 0.79, 0.48, 0.43 ms |
| Uncached `get` beside four scans of 200,000 objects, p99 (only the last runs alternated) | 3.9, 3.7, 6.8 ms | 0.95, 0.92, 1.8 ms |
| The same beside one scan (two runs before) | 2.2, 3.3 ms | 0.33, 0.42, 0.57 ms |

**The restart.** Half a second equals the ping interval, so we suspected a lost pong. None was lost. Handshakes
went through the fan-out's slices, and between two slices a cold server read the whole backlog of the clients
that had just returned. A handshake or an urgent pong is now flushed at once, since its client can do nothing
until then. Commit ed9f419, before the slices, had 0.08 to 0.11 s.

**Polling.** Three servers and a client have more polling threads than 8 cores, so without a yield each hop
waited for a time slice. `tidemark.pollMicros` now only sets the time, and `tidemark.reservedCpus` removes the
yield. Detecting a pinned thread instead would be wrong for threads that are pinned to the same CPU.

**A `get` beside scans.** We blamed the slices for a p99 of 8 ms, but commit ed9f419 had 3.1 to 3.5 ms, close to
two of the three runs above. The cause was older: a connection's requests were answered in order, so the `get`
waited for up to four batches of 1,024 objects. They now take turns, one reply each. Scans were not slower
(2.7 to 4.7 µs an object, against 4.7 and 5.4). The benchmark's small input, which runs before the JIT has
finished, stayed at 2.5 to 3.5 ms.

With these changes, and those to [backups](backup.md#keeping-up) and the cache's sync, one server at 1.5x had a
render p99 of 10.0, 10.3 and 17.9 ms, against 11.8, 10.1 and 13.3 before. That shows no difference beyond the noise.
