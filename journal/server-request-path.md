# The server's side of the request path

## Problem

The score of 4x needed pinned threads, busy polling and chosen heaps. With default settings the render p99 at 3x was
5.5 to 12.5 ms, against a limit of 5. [caller-reads.md](caller-reads.md) covers the client's side.

Timings are from one 32-core virtual machine with three servers and 400 clients, 1 million objects, and one run for
each row unless stated. They rank designs; they are no scores. Latencies are in ms.

## Profile and roofline

`perf` on the servers' event loops at 4x, still on Netty, on a loaded machine. They used 3.5 cores in all, for about
100,000 misses and 4,600 commits a second.

| Share | Work |
|---|---|
| 30% | `send`. On loopback it includes the receiver's TCP stack and its wake-up |
| 13% | `preadv2` of the version from the page cache |
| 12% | `epoll_wait`, mostly the switch to and from sleep |
| 4% | `recv` |
| 2.5% | `RequestChecks`, half of it the trial decompression of each write |
| About 38% | The rest: Netty, codecs, the index, sessions. No function exceeds 2% |

So a miss costs a server about 30 µs, of which 18 are four system calls that no threading design removes. At 10x that
is at least 4.5 cores, and 7.5 as measured. We had suspected the new checks of a vote; they are too small to matter.
The clients and the generator use more than the three servers together.

## One policy for long jobs

Batch loads, the fan-out and catch-up each rationed the event loop by a rule of their own, and the fan-out could wait
five times its configured bound. `JobQueue` has one rule: a slice is as long as it had to wait. An idle loop then
slices at 60 µs, and a saturated one gives its jobs half of its time, which is what each of the old rules
approximated. Catch-up no longer pauses on an idle loop. A large message's chunks follow the same rule inside
`SocketConnection`, which clients use too.

The fan-out used to visit all clients of a loop at once, and to skip those that a reply had recently served until the
next round. That could take one and a half intervals. Now each client has its own deadline. The interval follows the
server's clients rather than the loop's, so more loops no longer mean more writes. The visibility p99 was 28.5 to
29.5 ms in all 12 steps at 3x and 4x. The gain in CPU time was not measured by itself.

## Without Netty

The client port now uses the client's `SocketConnection`, so framing, TLS and back-pressure exist once. That also let
the loop release its lock while it sleeps (below). It was not expected to save CPU time, and was not timed by itself.
A thread of its own accepts connections, because accepting on a busy loop had once delayed the return from an outage
([overload.md](overload.md)).

## Wake-ups of a commit

A thread that has a task for a sleeping loop now takes the loop's lock and runs it.

| Hand-off | Through the primary | Through a standby |
|---|---|---|
| Event loop to commit thread | Removed | Removed on both servers |
| Apply thread to commit thread | Removed | Removed |
| Commit thread or apply thread to event loop | Removed | Removed on both servers |

This table is from the code, not from a trace. The Raft thread, the log writer and the apply thread remain, so that a
slow disk or a large vote delays no heartbeat.

A plain combining lock, as in the client, was rejected: its holder runs everybody's tasks, so an event loop could be
handed a vote of 256 MiB, and the apply thread would work for others just when it is the bottleneck. Here a thread
runs only its own task, only if that is small and the loop is asleep, and for at most a fifth of its time. The
simulation needs no change, because an inline task is one of the orders that a queue allows. `ServerEventLoopTest`
stresses the lock.

## Collector

With the client that still ran on Netty, the collector made no difference that the noise did not cover. Render p99:

| Generator | Servers | Loops | 3x | 4x | 6x |
|---|---|---|---|---|---|
| G1, default | G1, default | 8 | 6.9 | 12 | 49 |
| ZGC (2 to 4 cores of steal time) | ZGC | 8 | 11 | 19 | 170 |
| G1, huge pages | G1, huge pages | 8 | 8.0 | 18 | 81 |
| Generational Shenandoah | The same | 8 | 7.4 | 11 | 106 |
| ZGC | G1, huge pages | 8 | 7.9 | 11 | 75 |
| Generational Shenandoah | G1, huge pages | 3 | 8.2 | 8.1 | 39 |

With callers that read their own replies and block without spinning, and servers on G1 with huge pages:

| Generator | Loops | Polling | 4x, two steps | 6x | Cores at 4x |
|---|---|---|---|---|---|
| G1 | 4 | Below 45% host load | 14, 11 | 24 | 21 |
| ZGC | 8 | The same | 10, 7.3 | 26 | 21 |
| ZGC | 4 | The same | 7.7, 6.0 | 30 | 19 |
| ZGC | 3 | Always | 6.1, 7.1 | 19 | 19 |
| Generational Shenandoah | 4 | Below 45% host load | 5.9, 5.4 | 8.5, while commits were slow | 19 |
| ZGC | 134, one for each client | Never | Did not finish its four steps in 80 s | | |

ZGC is expensive for virtual threads: resuming one took 12% of the carriers' time in the profile, in its slow path.
It also gets no huge pages unless the kernel enables them for shared memory.

## Polling on both sides

The first controller stopped the servers' polling above 45% of host load, on the theory that spinning takes the CPUs
that others wait for. That guess was wrong for this machine. One process switched variants every 2 s at 4x, with three
loops a server on ZGC, and the generator on generational Shenandoah. Two rounds, on a host without steal time:

| Servers poll | Callers | Render p50 | Render p99 | Cores |
|---|---|---|---|---|
| Never | Block, at most 16 | 1.65, 1.20 | 17, 8.4 | 20 to 21 |
| Never | Block, at most 31 | 6.0, 1.21 | 60, 12 | 19 to 20 |
| Never, with scheduler slices of 100 µs | The same | 1.58, 1.37 | 15, 9.9 | 19 to 20 |
| 500 µs | The same | 1.05, 1.02 | 8.6, 7.7 | 21 |
| 500 µs | 8 poll, and give up after failures or slow yields | 1.06, 1.00 | 8.8, 8.3 | 22 |
| 500 µs | 12 poll with yields, and never give up | 0.52, 0.53 | 3.9, 6.1 | 21 to 22 |
| 500 µs, no yield | The same | 0.51, 0.51 | 6.5, 6.4 | 21 |
| 500 µs, no yield | 12 poll without yields | 0.49, 0.49 | 4.1, 3.6 | 20 to 21 |

**Sleeping costs as much CPU time as polling here**, because each wake-up of a virtual CPU goes through the hypervisor.
And giving up feeds on itself: callers that block make replies slower, so that polling keeps failing. With about two
cores of steal time every variant missed the limit, and callers without yields had 64 and 36 ms, against 11 to 17 with
them. On a second machine, which always had steal time, all variants had 24 to 140 ms, and the worst were those that
never suspended polling after a slow yield.

So the defaults lie between the last rows: three eighths of the CPUs poll, yield only after 100 µs, pause for ten times
a slow yield instead of a hundred, and go on while one try in five succeeds. Servers poll for 500 µs up to 85% of host
load, but only while input is dense, so that pings keep no core busy. Servers on one host divide its event loops.

Servers use ZGC because G1 paused for 11 to 28 ms on `publishing`. The benchmark's warm-up now lasts 40 s, which is
longer than the disk's cycle of 35 s ([disk-stalls.md](disk-stalls.md)); filling the caches writes about as much as
that cycle allows.

[A later change](short-paths.md#polling) replaced the limit on the host's load.

## Result with default settings

`bin/tidemark bench --scale 4,3 --keep-going --warm-up 21 --duration 16` at ea659e9, once, with 2 million objects:

| Scale | Render p50 | Render p99 | Edit p99 | Re-index p99 | Visibility p99 | Cores | Steal time, cores |
|---|---|---|---|---|---|---|---|
| 3 | 0.47 | 3.3 | 10 | 52 | 28 | 17 | 0.27 |
| 4 | 0.81 | **11** | 18 | 83 | 28 | 21 | **1.75** |

The checker found no violation, and the directory held 43 GiB at the end. The step at 4x had too much steal time to count,
so 4x is not shown. Just before it, with similar steal time, the chosen polling had a render p99 of 19, 9.8 and 6.9 in
three rounds, against 25, 20 and 15 without any yield.

## Against 4bc15b7

4bc15b7 and 372fdc2 ran alternately on 32 cores, each with its default settings, three servers and a new database. Each
cell has seeds 71, 72 and 73. The checker found no violation, and no transaction failed.

```sh
bin/tidemark bench --objects 1000000 --scale 1,4 --keep-going --warm-up 20 --duration 21 --seed 71
```

| | 4bc15b7, 1x | 372fdc2, 1x | 4bc15b7, 4x | 372fdc2, 4x |
|---|---|---|---|---|
| Loads a second, thousands | 81, 80, 79 | 81, 80, 79 | 318, 318, 318 | 318, 318, 318 |
| Render p50 | 1.13, 1.01, 0.95 | 0.56, 0.55, 0.57 | 1.87, 1.87, 1.45 | 0.61, 0.52, 0.50 |
| Render p99 | **6.6, 5.6, 5.3** | 3.4, 3.1, 3.0 | **19, 19, 12** | **8.8, 5.5**, 4.3 |
| Edit p50 | 2.2, 2.1, 2.0 | 1.8, 1.7, 1.8 | 4.3, 4.1, 3.2 | 2.8, 2.5, 2.4 |
| Edit p99 | 5.9, 4.9, 4.6 | 7.1, 5.9, 5.7 | **21**, 19.8, 13 | 16, 9.6, 9.4 |
| Re-index p99 | 35, 34, 32 | 59, 40, 34 | 111, 95, 67 | 112, 63, 64 |
| Visibility p99 | 9.7, 9.7, 9.6 | 30, 30, 30 | 12, 11, 11 | 29, 29, 29 |
| Conflicts, % | 2.2, 2.0, 1.9 | 3.5, 3.3, 3.1 | 4.6, 4.5, 3.9 | 4.6, 4.3, 4.2 |
| Cache hits, % | 63, 63, 63 | 67, 67, 68 | 65, 65, 66 | 70, 70, 70 |
| Cores, clients and servers | 11.6, 12.0, 12.0 | 8.1, 8.0, 7.9 | 22.9, 22.7, 23.2 | 21.9, 20.8, 20.7 |
| Steal time, cores | 0.02, 0.03, 0.03 | 0.01, 0.00, 0.00 | 0.91, 1.02, 0.23 | 0.17, 0.05, 0.04 |

**4x held in one run of three.** At 1x the edit p99 and the conflicts are worse than before. The likely cause is the
later fan-out, which makes snapshots older; it was not isolated. The second run of 4bc15b7 at 4x is just above one core of steal time.

## Not done

- **Failures and large fleets.** The commit gap at a killed primary, the recovery from an outage, 4,000 clients and the
  idle commit were not measured after these changes.
- **A thread for each connection** has no usable figure: the one run above timed out, and 4,000 clients and a delay were
  not tried.
- **10x.** At 4x the machine already uses 21 of 32 cores, and at 6x commits queued in most runs. Steps with an edit p99
  of 25 to 90 ms and normal renders look like the disk's write budget. The default log retention cycles through about
  3 GB more than the earlier score's, which counts against that budget.
