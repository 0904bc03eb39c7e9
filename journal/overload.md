# Serving on a saturated event loop

## Problem

After a full outage under load, the last client returned 14 to 42 s after the servers started, although 1,200 idle
clients returned within 2.5 s ([promise-check.md](promise-check.md)). On a saturated server, re-indexes also queued until
they timed out, while everything else took 0.3 s.

Both reproduce on one machine: a single server with TLS on 4 cores, which gave it one event loop, and 400 clients on 7
others, with 300,000 objects of a quarter of their size. Each comparison ran side by side on separate cores, and swapped
them when it was repeated. The host was shared.

## The accept queue

The guess was that the backlog made loop iterations so long that handshakes timed out. It was wrong: while the clients
returned, no iteration took more than 76 ms. But a handshake's duration grew by about a second each second, as in a queue
that is served at 20 to 80 a second.

That queue was the kernel's. Netty 4.2's epoll transport continues to read only if the last read filled its buffer. For a
listening socket it compares the accepted descriptor with 1, so it accepts one connection in each iteration, whatever
`maxMessagesPerRead` says. An idle loop iterates fast enough to hide that. Clients that gave up stayed in the queue
and used its turns too.

Seconds from the server's start at 1x, two restarts each:

| Accepts per iteration | First client serves | Median | Last | Handshakes that timed out |
|---|---|---|---|---|
| 1 | 4.0, 3.9 | 6.8, over 6.5 | 18, over 22 | 187, 329 |
| 16 | 4.3, 4.3 | 5.3, 5.2 | 8.2, 8.7 | 0 |
| **64** | 4.8, 4.1 | 5.2, 4.5 | 5.6, 5.2 | 0 |

A separate accepting thread was not tried. It would hand a loop all waiting handshakes at once, also on a standby
whose own clients are being served during a failover.

## Batch loads under a reservation

In this small database nearly all re-indexes overlap, so they run one at a time. Each loads its 300 objects while it holds
its reservation, in slices of 60 µs, one for each iteration. On a saturated loop that is a priority inversion: the holder
gets the smallest share. A slice now grows with its wait, up to 1 ms.

Range of the p99 over six periods of 5 s at 1.1x, in ms, for three pairs:

| Slice | Render | Edit | Re-index |
|---|---|---|---|
| 60 µs | 185-264, 208-349, 137-224 | 118-263, 93-286, 71-226 | 2,169-6,238, 460-5,579, 345-6,853 |
| A quarter of its wait | 154-256, 160-277, 211-240 | 64-113, 71-144, 86-123 | 318-658, 264-896, 307-799 |

An independent reading found that this feeds on itself: more than five batches make each other wait until all slices reach
the limit, and a single load then waits a millisecond for each. In the chosen form the waiting slices share half of the
wait. Its one run had 159-264, 62-117 and 214-959 ms.

## The number of loops

The default of a quarter of the cores came from machines that three servers share. One run each at 1.1x on 4 cores, with
both changes above:

| Loops | Render p99 of 5 s periods, ms | After a restart |
|---|---|---|
| 1 | 216 to 324 | Re-indexes still timed out after 30 s |
| **2** | 21 to 46 | The backlog was gone in 10 s |
| 3 | 16 to 27 | In 15 s |

Three servers that share 8 cores with the clients lost nothing from four loops each instead of two: the render p99 at 1x was
68 and 77 ms against 71. So small machines now use half of their cores. Larger ones keep a quarter, which was not varied.
Later pairs on shared cores favored two loops in four cases of six ([failure-scenarios.md](failure-scenarios.md)).

## Spacing the fan-out

A fan-out writes to every client of a loop each 20 ms, whatever that costs. The next one now waits for a multiple of the last
one's duration, up to five times the configured delay. p99 in ms:

| Load | Multiple | Render | Visibility |
|---|---|---|---|
| 4,000 clients and three servers on 8 cores, 0.25x | None, 4, 8 | 590, 364, 173 | 129, 120, 109 |
| The same, another round | 6, none, 6 | 271, 707, 266 | 108, 126, 110 |
| The same, on a busier machine | None, 6, none | 2,122, 1,621, 1,841 | 341, 387, 302 |
| 400 clients on two loops, 1.1x; median period, three pairs | None | 9.4, 13, 10 | 27, 28, 27 |
| | 6 | 9.4, 9.1, 9.4 | 32, 30, 32 |
| The same, one run | 8 | 9.0 | 43 |

It helps large fleets. With 200 clients on a loop it gains little or nothing and costs 4 ms of visibility, and one saturated
loop gained nothing either. A multiple of 8 comes too close to the visibility limit of 50 ms, so it is 6.

The independent reading also found that one pause of 9 ms within a write would then delay the next fan-out beyond that limit.
Each write now counts for at most 1 ms. In one round with 4,000 clients, render and visibility p99 were 628 and 104 ms without
spacing, 211 and 102 with it, and 221 and 71 with that bound.

## What remains

Writers of one object are still served one at a time, each for at least two round trips. Where more arrive than that allows,
they queue until their timeout; nothing refuses them early.
