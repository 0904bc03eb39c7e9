# A fleet of separate hosts

## The question

On one machine, the clients share a few JVMs and the servers' cores, and saturate them first. So no run there can answer this:

1. Do the servers carry thousands of client **processes** on separate hosts, through a power loss of the primary and of all servers?
2. Does each added read replica add its share of loads?

A power loss drops unsynced writes, which a kill on one machine does not. Separate processes each have their own cold code, TLS handshake and timers.

## The smallest cluster that answers it

A `bench` process with one client, a 64 MiB heap, the serial collector, C1 only and a shared class archive was measured here, eight at a time, on a busy host.
It took 113 MB, 6 to 7 s of CPU time to start and warm up, and 3.5% of a core at its share of 1x, while the fleet committed at about 0.25x.

| Part | Need | Machines |
|---|---|---|
| 2,016 client processes | 228 GB and 70 cores; more for the full stream of invalidations, and about one core a machine for its tunnelled network | 14 of 8 cores and 32 GB, with 144 processes each |
| Three voters | 4 cores each carried 4,000 clients at 1x [with release 0.1](figures-0.1.md#clients-on-separate-machines) | 3 of 4 cores |
| Read replicas | Three give four points, and double the servers. They equal the voters, so that shares can be compared | 3 of 4 cores |

That is 20 machines with 136 cores, once, for at most 25 minutes. The 32-core machine has half of that memory and less than half of the clients' cores.

## Method

One run, which held the machines for 20 minutes. The servers had default JVM options, TLS, `history.retention = 60s`, `replication.retained_size = 2GiB` and `storage.min_free_space = 256MiB`.
The database had 2 million objects with a tenth of their size, so a cache of 4 MiB held 0.4% of it. Each client host ran 144 of these:

```sh
TIDEMARK_JAVA_OPTIONS="-Xmx64m -Xms24m -Xmn8m -Xss512k -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2" \
  tidemark bench --servers $SERVERS --clients 2016 --part-count 2016 --part-index $INDEX --cache-size 4MiB \
  --scale 1,1,1,1,1,1,1 --warm-up 30 --duration 45 --start-at $START --record-directory record/fleet
```

A power loss dropped the unsynced writes, and the disk markers were deleted before each start, as by a reboot. [`Timeline`](../experiments/separate-hosts/Timeline.java) takes the times from the clients' histories.
The machines tunnel their network with their own cores. A bare round trip had a median of 2.1 ms when idle, and of 4.2 ms under load, with a p99 of 25 ms.
Single machines had up to 60% of steal time, so **none of the latencies is a score.**

## Results

**Nothing was lost, and no read was stale.** `bench check` found no violation in 200,742,994 loads and 627,834 commits, with no indeterminate attempt and every OID read back.
`verify` found the six servers equal. All 2,016 processes exited normally, and none discarded its cache.

**The three voters carry 1x:** 3,200 renders and 1,190 commits a second, at 51 to 58% of their cores. 79% of the loads were hits, and a transaction made 3.5 requests.

| First period | p50, ms | p99, ms | In round trips of 4.2 ms |
|---|---|---|---|
| Render | 12 | 163 | 3, 39 |
| Edit | 37 | 163 | 9, 39 |
| Publish | 187 | 878 | 45, 209 |
| Re-index | 181 | 864 | 43, 206 |
| Hot node update | 3,037 | 6,369 | They queue |

**The hot node misses its rate.** It took 43 of its 50 updates a second, and the rest were refused with `QUEUE_TIMEOUT`: 0.16% of all transactions, against a limit of 0.01%.
In the later periods without an outage it took 28 to 45. Outside the two full outages and the period after them, no other transaction failed.

| Power loss | Commits | Clients |
|---|---|---|
| The primary, silently | A gap of 0.69 s | The 369 that waited had rendered 1.6 s later. Latency was normal 3 s after the fault. The server served again within about 15 s of its start |
| All voters, started 5 s later | Resumed 8.5 s after the start, and had their rate after 12 s | Half had rendered 9.7 s after the start, and the last after 19 s. Latency was normal after 23 s |
| The same again | 7.8 s, after a few at 3.5 s; 13 s | Half after 5.3 s, the last after 18 s. Normal after 23 s |

**Recovery from a full outage misses the target of 3 s.** The servers elected a primary 3.1 and 3.6 s after their start. Cold JVMs on 4 cores then faced 2,016 TLS handshakes and
the backlog of an open loop, at 86% of their cores and 8% of steal time. That is the likely cause; it was not profiled. With 32 cores and 400 clients in one process, the same takes about 4 s.

Three read replicas were then added under the load. Each served about 60 s later, after a copy of 1.2 GB. Clients found them by themselves: they had 86, 41 and 35 about 30 s after that, when the load ended.

## Read replicas

[`ReadScaling`](../experiments/separate-hosts/ReadScaling.java) ran 60 clients on each host. They made recorded, single, uniform loads in a closed loop on the first N servers, beside 1,000 edits a second.
All six members applied the log throughout. Each figure is one step of 10 s, in thousands of loads a second, and no read failed.

| Servers | 3 | 4 | 5 | 6 |
|---|---|---|---|---|
| 6 threads a client | 433 | 557 | 609 | 653 (cold), 718 |
| 10 threads a client | 548, 531 | 717, 721 | 859, 805 | 760, 793 |
| The latter, of N thirds of the three servers' rate | 100% | 100% | 93% | 72% |

**The first replica adds its whole share, the second most of it, and the third was not shown to.** With six, single servers delivered from 49 to 178, against 152 to 214 with three or four.
The servers had up to 45% of steal time in single seconds, and several client hosts lost half of their time. So the limit may be the hosts or the tunnel; the run cannot separate them from the product.

## What failed

- The rehearsal on six shared cores starved its processes, so `ReadScaling` could not connect and needed a second one.
- `bench` polled for visibility 2,000 times a second also in a process with one client, which has no observer. It no longer does, and visibility was not measured here.
- Each process ends a period only when its last transaction has. After an outage the periods drift apart, and `bench check` divides by the longest, so its rates are too low. The rates above are from the histories.
