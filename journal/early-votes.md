# Votes that are ahead of the primary

## Problem

From 8x of `publishing` on, three servers sometimes stayed congested for seconds, with 11 to 13 idle CPUs. The median vote waited over 200 ms at the primary,
though an entry took under 2 ms, and thousands of transactions reserved. A step of 10 s had an edit p99 of 3 s and 8,980 failures, between others with 11 to 22 ms. It was not seen on a standalone server.

## Cause

A standby can apply an entry before the primary does, and its client then votes with a snapshot that the primary has not reached. The primary decoded such a vote at once.
Its store could not tell yet whether the checked objects were nodes of maps, so it assumed that they were. The check of a node excludes all map writes, and every typed write checks its
collection's definitions. So one ordinary edit waited for all commits in flight, stopped all later ones, and was logged alone.

The stall feeds itself. The commits behind it conflict more, and reserve. They then enter the log as one large entry, whose apply takes long enough for the members to drift apart, which yields more such votes.
A vote that was still ahead at its validation was refused instead. Its client repeated it after a delay, and a reserved one had lost its reservation by then.

It was found by reading the code for what only three servers can do, and confirmed with temporary counters.
Three servers and 100 clients on five cores, at 0.7x, in consecutive steps of 6 s while the JIT compilers still took half of the CPU time:

| | Votes | Excluding all map writes | Refused | Waited for their snapshot | Waited for locks | p99 of that wait, ms | Conflicts |
|---|---|---|---|---|---|---|---|
| Before | 4,993 | 39 | 14 | | 622 | 496 | 138 |
| After | 4,863 | | | 4 | 19 | 0.9 | 44 |
| Before | 4,904 | 11 | 7 | | 94 | 28 | 37 |
| After | 4,879 | | | 2 | 3 | 0.1 | 18 |

On 32 cores, at 8x with 400 clients, in consecutive steps of 8 s of about 74,000 votes. The host had much steal time, which affects the p99 but hardly the counts:

| | Excluding all map writes | Refused | Waited for their snapshot | Waited for locks | p99 of that wait, ms | Edit p99, ms | Steal time, cores |
|---|---|---|---|---|---|---|---|
| After | | | 258 | 127 | 0.0 | 19 | 0.6 |
| Before | 273 | 208 | | 3,487 | 86 | 118 | 2.1 |
| After | | | 79 | 109 | 0.0 | 26 | 2.6 |
| Before | 34 | 22 | | 851 | 1.4 | 25 | 1.6 |

At 10x and 12x, six further steps saturated the host. Up to 1,611 votes waited for their snapshots, and the p99 of the wait for locks stayed below 4 ms.

## Options

| Option | Verdict |
|---|---|
| Refuse every such vote on arrival | The client's backoff exceeds the primary's lag, and the vote travels twice |
| Take the kind of each checked object whose version the store has | A check of a popular object would still exclude all map writes, and the refusal would remain |
| **The vote waits, undecoded, until the primary has applied its snapshot** | Chosen. Its commit must wait for that entry anyway. A TID that this primary has not assigned is still refused |

A small vote that has waited is decoded on the commit thread, as is one that arrived during an election. Those used to be decoded on a load thread at each grant,
and could not be rejected while they waited for locks.

## Wrong guesses

- The estimate of the apply backlog would inflate itself. It only followed the bursts behind each stall.
- Reservations of the hottest articles would form a convoy. They were a symptom.
