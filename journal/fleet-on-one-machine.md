# The publisher's counts on one machine, with release 0.4

Each ran once. Except for `restart-storm`, they shared six CPUs of a busy host with [the endurance runs](endurance.md), so the times are upper bounds. No checker found a violation.

| Command | Result |
|---|---|
| `bench restart-storm --restarts 2`, on a quiet machine with 32 cores | 400 clients with over 2 million entries all served **3.16** and 2.46 s after the start; the target is 3. No transaction failed, and no cache was discarded |
| `bench hot-node --scale 0.2` | 300 readers, 36 million checked loads. Visibility p99 41 ms. With delayed replies, 242 hot node updates were shed |
| `bench slow-client --scale 0.5 --rounds 1 --objects 500000` | All 16 slow clients heard all 209,247 commits in order, served 0.6 s after they resumed, and cost no measurable memory. The others' edit p99 rose **21.8-fold**, from 42 to 922 ms |
| `bench absence --server-count 1 --clients 200 --scale 0.1 --objects 500000` | After 4.3 million commits, single returns verified in 1.45, 0.83 and 1.19 s, and kept every unchanged entry. 200 at once served after 86 s, 40 of them to open their caches |
| [`ManyConnections`](../experiments/connections/ManyConnections.java) `DIRECTORY 10000` | One server with `-Xmx1g` held 10,000 clients in 430 MB. Each of 20 updates reached all in 0.2 to 1.1 s, and all read it. All served 10.6 s after a kill. One more was refused, with the reason |
| `bench --server-count 1 --clients 4 --cache-size 4GiB --read-skew 0.3 --scale 0.3 --warm-up 0 --duration 420` | All four cache directories stayed at 4,113 to 4,119 MiB for the last three minutes. 16.7 million checked loads. 397 transactions timed out in the first minute, behind the cold start |

- **The slow clients' ratio says nothing.** The host became saturated during the stall, and the endurance run beside it slowed as much. It needs a quiet machine.
- **`hot-node` now exercises its race far less:** 54 delayed replies crossed an invalidation, against 12,000 to 26,000 with release 0.1 at 1x. The likely reason is that the hot node is now pushed instead of loaded.
- `absence` had 200 clients, because 400 need 45 GB.
- The first run with 4 GiB caches, at 0.15x, filled only one of them. Warming stops at 4 GiB of uncompressed bytes, which take 3.5 GiB. The server's data was on a tmpfs in both, and the caches on the disk.

## 300 million objects

`micro.SingleServerBenchmark --objects 300000000 --object-bytes 8 --server-jvm-option=-Xmx1g`, with the server's metrics read every 5 s. The fill took 455 s and the store 24.6 GB. In MB:

| | Resident | Index | Heap | JVM | Other |
|---|---|---|---|---|---|
| 100 million objects, during the fill | 2,744 | 1,608 | 932 | 57 | 145 |
| 299 million | 5,802 | 4,783 | 763 | 58 | 196 |
| Directly after a restart | 5,637 | 4,800 | 637 | 47 | 157 |
| 11 s later | 6,877 | 4,800 | 637 | 49 | **1,391** |

The index takes 16 bytes an object, and all but 200 MB are accounted for until a restart. Then the check of the index's two copies leaked what it read. That is bug 652; the run was not repeated with its fix.
The first load came 14, 8.5 and 5.6 s after a start, and a miss had a median of 43 to 50 µs.
