# The hard cases on separate machines, with release 0.5

## The questions

On one machine the clients share a few JVMs and saturate it before the servers. So no run there can answer these:

1. After a power loss of all servers under load, when do half, 90% and the last of 2,016 client processes serve, and why are the last ones last? Do [the changes](restart-storm.md) halve that time?
2. Where is the servers' own limit, does the goodput collapse beyond it, and do clients gather on the primary?
3. Does the hot node take its 50 updates a second, and in how many round trips?
4. What does a kill of the primary cost at the peak?

## The smallest cluster that answers them

| Part | Need | Machines |
|---|---|---|
| Three voters | [The last table](time-table.md) had 8 cores each | 3 of 8 cores and 32 GB |
| 2,016 client processes for the first question, and 420 with larger heaps for the others | [228 GB and 70 cores](separate-hosts.md) | 14 of the same |
| `bench check`, beside the next run | Up to 18 GB | 1 of the same |

That is 144 cores, once, for at most an hour.

## Size and method

The machines were held for 62 minutes, or 149 core-hours. They are AMD EPYC virtual machines on shared hosts, whose tunnelled network has a round trip of 2 ms. **No step is a score.**
Each client is a JVM of its own, with default settings, the serial collector and C1 only. The tools are in [`experiments/time-table`](../experiments/time-table/README.md).

| | Power losses | Rising load |
|---|---|---|
| Clients | 2,016 with TLS, and full caches of 4 MiB | 420 without TLS, and full caches of 74 MB |
| Data | 2 million objects of a tenth of their size, restored for each run | 5 million of full size, or 24.7 GB: **a 60th of 300 million objects and of 1.5 TB.** With log and history it took 17 of the 24 GB that were free |
| A power loss | Drops unsynced writes, markers and the page cache. The servers start about 5 s later | The same, but unsynced writes survive |
| Runs | 12 | One of c92ded15, and two of afbc7192: *a* on the data that c92ded15 left, and *b* on new data |

`bench check` found **no violation** in any of the 16 runs, with 689 million loads and 2.7 million commits. No outcome was indeterminate, and every object was read back. The check of *a* and of the last short run lacked the earlier history.

## 1. A power loss of all servers

[The design's entry](restart-storm.md) has every run. Seconds from the servers' start until clients are verified:

| | Half | 90% | Last | Limit: the first client, after the election |
|---|---|---|---|---|
| c92ded15 | 6.8, 5.9, 7.0 | 7.7, 10.3, 8.0 | 9.1, 12.7, 10.0 | 5.6, 5.7, 5.7 |
| Now | 4.6, 4.2, 3.9, 4.2 | 5.2, 4.8, 4.0, 5.1 | 5.3, 6.3, 6.2, **9.4** | 4.4, 4.1, 3.7, 3.7 |

Until the 90%, the servers' CPUs were about 50% computing, 15% in the kernel and the tunnel, 1% on disk and 30% idle, before and now. A third of the computing was the C2 compiler.
Before, the last clients repeated handshakes. Now they are single clients, or those of a starved host, as in the fourth run.

With 420 clients and no TLS there is no storm: the last was verified after 3.7 s with c92ded15, and after 4.3 and 3.6 s with afbc7192. When the 420 processes themselves restarted with their caches, the last had connected after 4.5 s, and none discarded its cache.

## 2 and 3. The rising load

Steps lasted 15 s, and 20 s at 1x and 9x. Cells with three values are `c92ded15; a; b`. Rows with one run are *a*'s. Run *b* had 12 to 25% of steal time on the primary up to 4x, and 14 to 17% on the clients throughout, so its latencies are the hosts'.

| | 1x | 2x | 3x | 4x | 6x | 9x |
|---|---|---|---|---|---|---|
| Commits a second, offered | 1,200 | 2,350 | 3,500 | 4,650 | 6,950 | 10,400 |
| Saved, in the step's second half | 1,207; 1,207; 1,209 | 2,360; 2,365; 2,356 | 3,515; 3,496; 3,456 | 4,633; 4,655; 4,881 | 6,555; 6,721; 6,604 | 6,349; **4,306; 5,201** |
| Failed transactions, % | 0; 0; 0 | 0; 0; 0 | 0.007; 0; 0.001 | 0.004; 0; 0.15 | 0.21; 0.33; 0.23 | 6.6; 10.6; 8.5 |
| Hot node updates saved, % | 100; 100; 100 | 100; 100; 100 | 98; 100; 100 | 100; 100; 72 | 55; 42; 57 | 19; 14; 15 |
| Their mean round trips | 1.9; 1.8; 2.0 | 2.2; 1.9; 2.1 | 3.0; 1.8; 2.1 | 3.0; 2.0; 2.5 | 4.1; 2.9; 2.9 | 3.9; 2.9; 3.0 |
| Their p50, ms | 10; 11; 33 | 21; 13; 152 | 325; 18; 210 | 370; 37; 631 | 2,767; 2,030; 1,599 | 5,515; 6,182; 6,616 |
| Render p99, ms | 48; 43; 101 | 50; 42; 112 | 85; 44; 147 | 82; 56; 257 | 239; 398; 283 | 409; 2,883; 1,079 |
| Edit p99, ms | 48; 38; 92 | 59; 41; 128 | 120; 45; 204 | 169; 92; 663 | 958; 768; 678 | 5,344; 7,660; 10,874 |
| The primary's clients | 169; 128; 137 | 149; 127; 137 | 139; 127; 137 | 139; 127; 137 | 142; 127; 219 | 139; 131; 164 |
| The primary sends, MB/s | 102; 81; 69 | 156; 115; 102 | 194; 151; 132 | 235; 183; 170 | 276; 200; 212 | 297; 302; 310 |
| It writes, MB/s | 31; 25; 13 | 57; 47; 25 | 80; 62; 34 | 145; 87; 38 | 221; 83; 46 | 171; 103; 37 |
| **Run *a*** | | | | | | |
| Half; 90%; the last host ended after the arrivals, s (limit 0) | 0.03; 0.10; 0.16 | 0.05; 0.10; 0.11 | 0.06; 0.11; 0.13 | 0.09; 0.13; 0.16 | 3.4; 3.6; 3.6 | 7.9; 8.2; 8.2 |
| Why the last was last | A publish of 35 round trips | The same | A retried re-index | A publish of 39 round trips | A re-index with 3 retries | The same |
| Bare round trip, p50; p99, ms (a load's limit) | 2.0; 8.0 | 2.0; 8.8 | 2.4; 8.5 | 3.1; 11 | 4.0; 29 | 4.5; 234 |
| A load that misses | 2.3; 9.3 | 2.3; 10 | 2.8; 9.8 | 3.7; 14 | 7.1; 267 | 30; 2,146 |
| An edit's commit (limit: two round trips) | 6.8; 16 | 7.8; 20 | 11; 23 | 16; 67 | 101; 635 | 233; 4,894 |
| Primary's CPU, %: computing / kernel and tunnel / disk / steal / idle | 13 / 31 / 1 / 3 / 52 | 15 / 36 / 1 / 1 / 47 | 18 / 39 / 1 / 1 / 41 | 23 / 39 / 2 / 2 / 34 | 24 / 40 / 1 / 4 / 31 | 28 / 43 / 1 / 2 / 26 |
| Client hosts idle, % | 68 | 62 | 56 | 49 | 47 | 46 |
| Transactions waited, %: loads / commits / retries | 71 / 19 / 0 | 70 / 22 / 1 | 68 / 24 / 1 | 64 / 29 / 3 | 34 / 42 / 24 | 45 / 35 / 20 |

The population took 89 and 97 s, with c92ded15. In run *a*, half, 90% and all of the hosts had connected after 0.4, 0.5 and 0.7 s, and had filled their caches after 14.5, 15.3 and 15.5 s.

- **The limit is between 6x and 9x, and it is probably the network.** No server sent more than 310 MB/s in a step, although the large replies of the fill reached 735. At that rate the bare round trip's p99 passes 200 ms. A quarter of the CPU was idle, and the commit thread used 0.4 of a core.
- **The hot node breaks first,** at 6x, or at 4x with much steal time. Below that it takes all its updates, in two round trips.
- **c92ded15 did not collapse here,** unlike [0a9530cc on other machines](time-table.md).
- **At 9x the new code saved less** (bug 1142). In both runs a standby was declared degraded, and then served 5,000 loads a second beside 34,000 to 37,000 on each of the others. Clients also refused 21,537 and 6,374 renders; c92ded15 failed none.

## 4. A kill of the primary

It was killed at 4x, the highest step without a backlog, and started 5 s later.

| | c92ded15 | *a* | *b* |
|---|---|---|---|
| Longest gap in commits, s | 0.50 | 0.35 | 0.21 |
| Slowest render in the next 5 s, s | 0.8 | 2.2 | 1.7 |
| Failed in those 5 s | 553 | 23 | 540 |
| Commits had their rate again | In the second second | **Not within 11 s** | In the second second |

In *a* the previous primary had handed over 9 s before the kill, for its disk, and was still degraded. So one server had most of the load.

## What failed

- The runs of the rising load are too few and too short to rank the versions beyond 4x, and the steal time differed between them. The budget went to the restarts, whose fix needed three more variants.
- The CPU shares are from `/proc`. No profile was taken.
