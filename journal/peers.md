# Comparing with Valkey, PostgreSQL and ZEO

The goal was twice the best peer on sustained load, peak commits and p99, with the same workload,
cores and durability. A ratio is worth only as much as the peer's configuration, so most of the work
went into that. [docs/peers.md](../docs/peers.md) has the method, and
[figures-0.1.md](figures-0.1.md#peers) the result.

The manual's figures come from [32 cores](#on-32-cores). The earlier trials ran on 8-core virtual machines, the server on four cores and 400 clients on the others,
with 500,000 objects. Trials are single runs with steps of 10 s, often on different machines, and
those machines differed up to twofold. They were good enough to choose a setting, and no more.

## Valkey

| I/O threads, clients' collector | Render p99 at 0.5x | at 0.75x | at 1x | Peak commits/s |
|---|---|---|---|---|
| 1, ZGC | 237 ms | 950 ms | 1,291 ms | 5,800 |
| 3, ZGC | 125 ms | 520 ms | 777 ms | 5,200 |
| 3, G1 | 74 ms | 90 ms | 553 ms | 6,100 |
| **4, ZGC** | 46 ms | 67 ms | 177 ms | 6,000 |

The first and last rows come from one machine. G1 with four I/O threads was not tried.

Valkey ends by starving re-indexes. Its commit is optimistic and nothing orders the retries: at 1x a
re-index took 24 attempts on average and 137 at most. Locks in Lua would fix that, but would be
Tidemark's reservations written again, and no longer what a Valkey user has. The driver does look
for a conflict in its cache before it uploads, as Tidemark's client does.

Valkey has no snapshots, so the history checker does not apply. The commit script returns a
counter, which orders all commits, and `VersionCheck` calls a transaction torn if the latest start
among its versions is not before the earliest end. The same check finds none on Tidemark.

## PostgreSQL

| Pool, `wal_init_zero` | Render p99 at 0.5x | Longest commit gap | Peak commits/s |
|---|---|---|---|
| 16, off | 72 ms | 26 ms | 2,800 |
| **32, on** | 79 ms | 117 ms | 4,600 |
| 64, off | 306 ms | 50 ms | 3,300 |

The gaps of 100 ms went away without zero-filled log segments, but those runs had lower peaks, so the
default stayed. The gaps raise PostgreSQL's edit p99; a server that recycles segments would not have
them, and would write full pages after each checkpoint instead. The server's four cores saturate
near 0.75x, because every load is a round trip. Locking the rows before a retry's snapshot kept
every re-index to two attempts in the first trial.

## ZEO

With 400 clients ZEO commits 50 to 60 times a second, and the hot node alone is updated 50 times a
second at every scale. So ZEO barely sustains 0.005x, with hot updates waiting 20 s. `--hot-rate 1`
shows what it can do otherwise, 0.03x. Its default logging writes a line for every wait on the commit
lock; the script turns that off.

## Tidemark

The first result was 1x to 1.25x, hardly above Valkey. At 1.5x edits waited seconds while a quarter
of the clients' cores and most of the server's were idle. **Wrong guess:** a convoy behind
reservations. The clients' CPU use stopped at 3.0 cores on every machine and at every overloaded
scale, which pointed at a fixed number of threads instead: the 400 clients of the benchmark's JVM
shared two network threads, where Lettuce had four. Waiting for reservations only made the
saturation visible.

| On one machine | Sustained | Peak commits/s |
|---|---|---|
| 2 client threads, 3 server event loops | 1.25x | 9,300 |
| 4 client threads, 2 server event loops | 2.5x, the last step tried | 14,700 |

On the three machines of the final runs, with steps of 20 s, the defaults of the time (2 threads, 1 loop) gave
1.25x, 1.5x and 0.75x, and peaks of 7,300, 8,000 and 5,600. The second row's settings gave 2x, 2x
and 1x. The clients' cores are then the limit (3.8 of 4, against 1.9 for the server), so this
comparison measures the cost of 400 clients and their generator more than that of the server.

One client thread for each core then became the default, and the runs were repeated 12 minutes later
with the final code. That repeat is worse in several rows:

| Tidemark, three machines | Sustained | Peak commits/s | Render p99 at 0.5x | Edit p99 at 0.5x |
|---|---|---|---|---|
| First runs with four threads | 2, 2, 1 | 11,200, 12,091, 7,959 | 8.6, 8.8, 20 ms | 6.7, 6.8, 14 ms |
| Final code | 2, 1.5, 1 | 12,872, 10,360, 8,183 | 9.0, 14, 36 ms | 80, 13, 95 ms |

The second machine was slower at every scale in the repeat, so the runs cannot tell a regression from
the hosts' load. In four of these six runs, one step below saturation has an edit p99 of 80 to 135 ms
that the next higher step lacks, while renders suffer far less. That looks like a stall of commits. It
was not investigated.

## What "sustained" means

The first rule looked at failures and at the render and edit p99 only. It passed Tidemark at 2x and
Valkey at 1x while their median re-index waited 11 s and 5 s, which is a growing backlog. The rule
now bounds the median re-index too. The runs of the peers, and of Tidemark's defaults, were made under
the first rule and judged again from their recorded percentiles. They therefore ran more overloaded
steps before their peak was measured, and Valkey's share of torn reads includes those steps.

## On 32 cores

On 8 cores the clients limited every system. Trials on 32 were single runs with steps of 5 s, on two
machines (1 and 2), of which the second was slower.

| PostgreSQL | Render p99 at 1x | at 2x | at 3x | Peak commits/s |
|---|---|---|---|---|
| 1: 16 server cores, pool 64, virtual threads | 32 ms | 175 ms | 3,000 ms | 14,300 |
| 1: the same on platform threads | 17 ms | 28 ms | 1,993 ms | 12,600 |
| 1: 8 server cores, pool 64 | 19 ms | 2,392 ms | | 10,700 |
| 1: unpinned, pool 64 | 13 ms | 12 ms | 16 ms | 16,800 |
| 1: unpinned, pool 32, no `wal_init_zero` | 12 ms | 11 ms | 26 ms | 12,400 |
| 2: unpinned, pool 128 | 16 ms | 14 ms | 27 ms | 20,100 |
| **2: the same, no `wal_init_zero`** (90 s of CPU wait) | 17 ms | 14 ms | 389 ms | 17,100 |
| 2: unpinned, pool 256, no `wal_init_zero` | 15 ms | 15 ms | 45 ms | 20,900 |

Our driver had handicapped PostgreSQL: JDBC on virtual threads goes through the JDK's poller after every
load. So had pinning. **Wrong guess:** that 8 cores for every server is the fair split. Without
`wal_init_zero` the edit p99 at 1x was 5 to 6 ms instead of 8 to 9, which decided that setting.

| Valkey, I/O threads | Render p99 at 1x | Peak commits/s |
|---|---|---|
| 1: 1, 4 and 8, on 8 cores | 447, 108, 29 ms | 8,400, 10,300, 13,600 |
| 2: 8 and **12** unpinned; 16 on 16 cores | 90, 54; 125 ms | 7,200, 10,100; 10,400 |
| 2: 12 with `appendfsync everysec`, not durable | 15 ms, and 24 ms at 2x | 16,600 |

The last row shows that the sync before each acknowledgment limits Valkey, and not its driver.

Three runs each at c052e94, before the work on tail latency, gave nearly the manual's result: Tidemark
within the limits at 4x, sustaining 8x, with peaks of 54,000 to 60,000; PostgreSQL sustaining 4x, 3x
and 3x, with peaks of 28,000 to 31,000 (a ratio of 1.8 to 2.0); Valkey 1x, 1.5x and 1x, with 13,000. So
the peak ratio is about 2, and not safely above it. Scales below 0.5x were not run.

At bd2dea6 (seeds 4 to 6) Tidemark was within the limits at 1x, 4x and 4x and sustained at least 8x, PostgreSQL
3x, 4x and 3x, and Valkey 1.5x; the peak ratio was 2.0 to 2.5. The manual's runs are at 4f127bd (seeds 7 to 9, none
repeated). Two of them pass as sustained at 10x, with a median re-index of 0.56 and 0.67 s, although they completed only
556,000 and 524,000 of the 800,000 loads offered a second. A step of 10 s is too short for the backlog to reach
the rule's 1 s, and PostgreSQL's one pass at 4x is alike (0.97 s). So the manual leads with completed loads.

## Weaknesses

- Steps of 15 or 20 s, and a quarter of the default objects, so conflicts are more frequent than in
  `vandel` proper.
- On 8 cores no system met the render limit at any scale. A long render is dozens of dependent round trips,
  and waking an idle core of these machines is slow: a bare Unix-socket round trip takes 50 to 90 µs.
- On 8 cores, Tidemark's final runs came up to 30 minutes after the peers' on the same machines, whose hosts
  were shared.
