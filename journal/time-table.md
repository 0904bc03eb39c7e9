# Where the main job's time goes

## The question

With the servers and the clients on separate machines, where does the time of `vandel` go, which machines finish last, and which limit breaks first as the load rises?
One machine cannot answer this, because its clients saturate it first and it has no network.

**The machines mostly wait for round trips.** At 1x, the median render, edit and publish take at most 1.6 times the bare time of their round trips. The hot node fails first, at 2x.
Commits peak at 4x, and **fall to 328 a second at 9x**, while the primary's CPUs and disk are partly idle. `bench check` found no violation in 126,976,634 loads and 981,166 commits, and no indeterminate attempt.

## Size

One run of the unchanged product code of 0a9530cc. No figure is carried from an earlier measurement.

- **Machines:** 3 servers with 8 cores and 32 GB, and 20 client machines with 4 cores and 16 GB. All are AMD EPYC virtual machines on shared hosts. One core's speed differed twofold between them.
- **Clients:** all 400, each with its own connection and cache, but 20 to a JVM. So the run had **a 20th of the 400 machines**.
- **Data:** 5 million objects of full size, with 24.7 GB. That is **a 60th of 300 million objects and of 1.5 TB**, and each cache had 74 MB instead of 4 GiB. The store took 12.9 of the 23.5 GiB that were free on each disk.
  It fit the page cache, so the run says nothing about cold reads.
- **Network:** a tunnel that uses the machines' own cores, with a round trip of 2.6 ms. The latency limits of the benchmark do not apply to it, and **no step is a score**.

## The table

The phases ran in this order, without faults. Latencies are in ms, of successful transactions, and `a; b` is p50; p99. A dash means not measured or not applicable.

| | Populate | Connect, fill caches | 1x | 2x | 3x | 4x | 6x | 9x | 1x again |
|---|---|---|---|---|---|---|---|---|---|
| **Took, s** | 103 | 10.7 | 300.2 | 45.2 | 45.9 | 47.4 | 56.7 | 57.4 | 30.2 |
| **Limit, s** | 27 | 6.5 | 300 | 45 | 45 | 45 | 45 | 30 | 30 |
| Half of the machines had finished, s | 103 | 9.60 | 300.06 | 45.10 | 45.49 | 47.12 | 56.19 | 57.00 | 30.11 |
| 90% had | 103 | 9.94 | 300.11 | 45.16 | 45.69 | 47.29 | 56.66 | 57.31 | 30.15 |
| The last had | 103 | 10.67 | 300.23 | 45.18 | 45.90 | 47.42 | 56.68 | 57.36 | 30.15 |
| Long tail, s | Below 1 | 0.73 | 0.12 | 0.02 | 0.21 | 0.13 | 0.02 | 0.05 | 0.00 |
| Why the last were last | They wait for the same log | Slower machines: 18 and 8% steal time, and at most 4% idle | More work: a publish of 40 round trips, with 13% steal time | Slower machines: 37 and 50% steal time | Waiting for the hot node | Waiting for reservations | Large writes: the backlog, and 3 or 4 retries | Large writes: the backlog, and 3 to 5 retries | More work: a publish of 36 round trips |
| **Throughput** | | | | | | | | | |
| Commits a second, offered | - | - | 1,200 | 2,350 | 3,500 | 4,650 | 6,950 | 10,400 | 1,200 |
| Saved | - | - | 1,200 | 2,350 | 3,420 | 3,550 | **712** | **328** | 1,199 |
| Loads a second, thousands | - | - | 80 | 159 | 234 | 285 | 316 | 308 | 80 |
| Failed transactions, % (limit 0.01) | - | - | 0 | **0.016** | 0.12 | 5.2 | 23 | 25 | 0.010 |
| Hot node updates saved, % | - | - | 100 | 97 | 71 | 20 | 5 | 3 | 99 |
| **Single requests** | | | | | | | | | |
| Bare round trip, client to server | - | 16; 96 | 2.6; 16 | 3.8; 25 | 5.2; 22 | 7.0; 68 | 4.4; 574 | 2.9; 689 | 2.8; 32 |
| Bare round trip, primary to the nearer standby | - | - | 3.2; 28 | 5.1; 28 | 8.4; 35 | 19; 89 | 42; 915 | 119; 1,202 | 5.6; 20 |
| A load that misses (limit 2.6) | - | - | 2.7; 19 | 4.0; 29 | 5.4; 24 | 12; 99 | 260; 9,245 | 442; 11,534 | 5.9; 41 |
| An edit's commit (limit 5.4) | - | - | 9.6; 42 | 17; 116 | 27; 176 | 124; 1,022 | 1,124; 12,533 | 886; 14,414 | 16; 53 |
| Render, 1 round trip (limit 2.6) | - | - | 3.1; 45 | 4.1; 72 | 5.2; 68 | 8.3; 251 | 89; 14,942 | 558; 26,935 | 5.0; 98 |
| Edit, 3 round trips (limit 11) | - | - | 16; 74 | 26; 150 | 40; 202 | 178; 2,613 | 3,162; 16,859 | 2,324; 32,834 | 29; 127 |
| Publish, 26 round trips (limit 70) | - | - | 83; 375 | 123; 658 | 180; 705 | 628; 6,943 | 11,764; 30,884 | 23,855; 44,204 | 166; 770 |
| Re-index, 6 round trips (limit 18) | - | - | 61; 263 | 99; 707 | 182; 2,494 | 1,107; 14,598 | 15,327; 31,359 | 26,886; 35,095 | 118; 501 |
| Hot node update, 1 round trip (limit 5.4) | - | - | 20; 255 | 93; 2,793 | 817; 3,271 | 2,667; 14,008 | 11,444; 30,310 | 11,543; 32,621 | 111; 1,710 |
| **CPU time, %: computing / sending / disk / wake-ups / idle** | | | | | | | | | |
| Primary | 11 / 25 / 2 / - / 60, all servers | 25 / 40 / 1 / - / 32 | 10 / 13 / 3 / 7 / 66 | 15 / 17 / 5 / 9 / 54 | 18 / 17 / 6 / 9 / 51 | 23 / 21 / 7 / 8 / 41 | 23 / 23 / 4 / 10 / 39 | 26 / 21 / 4 / 9 / 40 | 15 / 33 / 2 / - / 48 |
| Standbys | | 22 / 34 / 1 / - / 42 | 10 / 14 / 3 / 7 / 66 | 12 / 16 / 5 / 9 / 58 | 15 / 17 / 6 / 9 / 54 | 12 / 12 / 5 / 5 / 65 | 9 / 8 / 2 / 3 / 78 | 9 / 8 / 2 / 3 / 77 | 8 / 21 / 3 / - / 68 |
| Client machines | 27 / 20 / 0 / - / 50, the loader | 32 / 40 / 1 / - / 25 | 5 / 7 / 0 / 3 / 85 | 9 / 10 / 0 / 6 / 74 | 10 / 10 / 0 / 5 / 75 | 12 / 10 / 0 / 5 / 73 | 14 / 9 / 0 / 6 / 72 | 16 / 7 / 0 / 6 / 70 | 6 / 10 / 0 / - / 71 |
| Steal time, %: primary / client machines | 2 / 3 | 2 / 4 | 5 / 6 | 6 / 12 | 7 / 8 | **15** / 6 | **20** / 9 | 1 / 8 | 3 / 12 |
| **What transactions waited for, % of their time** | | | | | | | | | |
| Loads | - | - | 68 | 59 | 46 | 22 | 67 | 71 | 67 |
| Commits | - | - | 28 | 29 | 31 | 53 | 22 | 18 | 21 |
| A lease | - | - | 0 | 0 | 0 | 0 | 7 | 8 | 0 |
| Reservations, backoff and the client's code | - | - | 3 | 12 | 23 | 26 | 4 | 3 | 12 |
| **The primary** | | | | | | | | | |
| Serving a load, mean ms | - | 20 a batch | 0.06 | 0.07 | 0.05 | 0.3 | 252 | 213 | 0.09 |
| Replicating an entry, mean ms | - | 32 | 4.4 | 7.4 | 13 | 29 | 102 | 302 | 8.1 |
| A log write, mean ms | 0.8 to 1.2 | 0.6 | 0.4 | 0.6 | 0.8 | 1.3 | 1.8 | 0.7 | 0.5 |
| Disk: busy %, MB/s written | 25 to 35, 277 | 51, 1 | 26, 45 | 33, 111 | 43, 171 | 38, 215 | 16, 32 | 7, 23 | 28, 97 |
| Sent, MB/s | About 270 | 614 | 75 | 141 | 190 | 242 | 179 | 252 | 142 |
| Its clients when the arrivals ended | - | 147 | 137 | 137 | 137 | 198 | **363** | **320** | 233 |

## How the limits were counted

Probes without Tidemark ran on the same machines. A server sent 386 to 1,002 MB/s to 20 machines, and the three together at most 2,569. One connection between two servers carried 71 to 201 MB/s.
The servers' disks wrote 1,750 to 2,670 MB/s, and synced 16 KiB in 0.2 ms. One server sent 21,600 single replies of 4 KiB a second to 140 connections, and 35,400 to 800.

- **Populate:** the primary sends 13.7 GB to each of two standbys, at the best 1,002 MB/s. The disks would need 16 s. Over one bare connection to each standby, it would take at least 68 s.
- **Fill:** the clients received 16.7 GB, at 2,569 MB/s.
- **A step** is an open loop, so it cannot end before its arrivals do. Its real limits are the next two.
- **A request** needs its round trips at 2.6 ms, the bare median during 1x (3.2 ms on the idle machines). A commit adds one round trip to a standby and one sync.
  The counts are the medians at 1x, with today's hit rate of 83%. The hot node's is that of an update without a conflict; the median update made 2. Bytes and CPU time are left out, which understates a re-index.
- **Throughput: about 8x.** At 1x the servers answer 13,100 loads and commits a second, and three times 35,400 replies are 8.1 times that. It is an estimate: it omits pushes, invalidations and replication, and the probe is Python.
  The primary's bytes would allow 13x, and its disk over 30x.

## What stands in the way

1. **Round trips, up to 3x.** A server answers a load in 0.06 ms, of the 2.7 that the client waits. The slowest 1% of renders at 1x make 7 round trips, of 10 ms each. On this network, they need fewer dependent loads.
   The re-index and the hot node are over three times their limits. In the fastest 90% of re-indexes, 53% of the time is the commit.
2. **The hot node, from 2x.** Its rate is 50 a second at every scale, but the round trips that each update holds it for get longer. It took all at 2.6 ms, 48 a second at 3.8 ms and 35 at 5.2 ms.
   Two round trips of 5.2 ms would allow 96. All 63 failures at 2x, and 651 of 679 at 3x, are its `QUEUE_TIMEOUT`.
3. **The primary's network path, from 4x.** Load replies and replication share it. A bare round trip from the primary to a standby rose from 3 to 119 ms, and replication rose with it, while a log write stayed below 2 ms.
   The primary admits commits by their backlog, but kept sending 180 to 250 MB/s. At 6x and 9x every render succeeded, some after 30 s, while 88 and 95% of the edits failed.
   The run cannot say how much of the delay is the tunnel's own cost, which a real network lacks.
4. **Overload moves the clients to the most loaded server.** From 4x on, the standbys logged "much slower than a majority" five times, and sent their clients away. The primary had 137 clients before, and up to 363 during the arrivals.
   Four changes of primary followed, three of them handovers for "applies entries too slowly". One server then had all 400 clients. 43 s after the backlog had drained, the servers had 91, 233 and 76, and a load took twice as long as at first.
   That the standbys were slow because of the primary's own link is inferred, since their message names no cause.

**4x is on the edge, and steal time decided it.** In its first 20 s the primary lost 1.5 to 3.4 cores, and saved 2,270 to 3,100 commits a second. In the last 20 s it lost at most 0.1, and saved 4,500 to 4,790, with two servers serving most clients.
The 6x step is confounded in the same way. The 9x step is not, on the primary: it lost at most 0.2 cores, and saved 100 to 270 commits a second after the first 5 s. One standby lost 1.1 to 3.4 cores in the first 15 s.

## Method

The tools, their commands and the raw summary are in [`experiments/time-table`](../experiments/time-table/README.md).

- The servers had the launcher's JVM options, no TLS, `history.retention = 20s` and `replication.retained_size = 2GiB`. The clients had default settings, and 6 GiB of heap in each JVM.
- `TimedFleet` runs the benchmark's own workload, generator and recorder. It starts each step at one wall-clock time on all machines, and records each transaction's `getStatistics()`.
  A warm-up of 60 s at 1x came first. Pauses of 10 to 40 s separated the steps, and each backlog drained within its pause.
- A machine has finished when its last transaction has ended. For the population, the machines are the three servers, sampled each second. Rates are over the time until the last machine finished.
- Transactions' latencies are from `bench check`, and count from the intended start. A load is the wait of a render with one round trip, and a commit that of an edit without a retry.
- CPU shares with five figures are from 20 s of `perf record -a -g` at 49 Hz within the step's arrivals, classified by kernel stack. *Sending* is the network stack and all other processes: the tunnel, but also the samplers.
  *Wake-ups* are futex, epoll and yield. These shares do not separate steal time.
- CPU shares with a dash are from `/proc`, up to the 90%. There *sending* is all time outside the JVM's user code, so it includes wake-ups and the file system. *Disk* is iowait, and the remainder is steal time.
- The primary's means for loads and replication are from its metrics, up to the 90%. Its other rows, and its bare round trip, cover the arrivals. Bare round trips are TCP echoes of one byte beside the load, 20 a second from each machine.

## Found on the way

- **`retryWait` omits a reservation that is refused.** By the code, `TransactionRunner.countRetryOrThrow` overwrites `lastFailureNanos`, so that wait appears as the client's CPU time.
  At 3x, no wait accounted for 38% of the slowest hot node updates' 3.4 s.
  The table therefore has one row for both.
- **`status` says that a healthy cluster has no primary**, and mentions `member recover`, if it runs on a standby without TLS and without the database ID. It says that the other voters "do not answer", although they answered with a refusal.
- The population's primary handed over after 75 s, "because its disk is too slow", after two log writes of 0.2 s. Its mean log write was 1.7 ms in the 10 s before.
- The first guess was that the population slowed down after 3.5 million objects. Its bytes a second did not fall; only the count of objects did.
