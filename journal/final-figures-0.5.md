# The final figures of release 0.5, and where the time goes

[Performance](../docs/performance.md) has the method and the seven runs of 748a06a2, which shared one host. They ran in this order: `vandel` at 4x, `publishing`, `vandel` at 3x and at 4x, `publishing`, plain retries, overload.
The plan was three runs at 4x. The second went to 3x after the first had missed, so that there would be a score. Older code did not run in turn with them.

## Where the time goes

The second run at 4x, with 0.03 cores of steal time. All 400 clients share one process and one machine, so there is no spread between machines; [the runs on separate machines](separate-machines-0.5.md) have when half, 90% and the last finished.

| Phase | Took, s | Limit, s | How it was counted |
|---|---|---|---|
| Populate | 32.5 | 15 | About 30 GB of writes, at the 2 GB/s that this disk takes in a burst |
| Fill 400 caches | 4.0 | Not counted | |
| The measured load | 300.0 | 300 | An open loop; it left no backlog |
| Close the clients; read back; check and clean up | 17.5; 5.0; 26 | Not counted | |

A bare round trip with a reply of 4 KiB took 0.105 ms, and a sync of 16 KiB 0.26 ms, as medians from Python on the idle machine. A limit is the [median count of round trips](time-table.md), and for a commit one more and one sync. It omits CPU time and bytes.

| Request, ms | Limit | p50 | p99 | p99.9 | Slowest |
|---|---|---|---|---|---|
| Render | 0.11 | 0.38 | 2.9 | 8 | 101 |
| Edit | 0.68 | 3.1 | 22.7 | 47 | 179 |
| Publish | 3.1 | 7.0 | 36 | 89 | 337 |
| Re-index | 1.0 | 25 | 100 | 294 | 406 |
| Hot node update | 0.47 | 3.1 | 46 | 196 | 279 |

| During the load | `vandel`, 4x | `vandel`, 3x | `publishing`, 8x, second run |
|---|---|---|---|
| Cores: user code; kernel, with sending and polling; interrupts | 10.2; 7.7; 1.6 | 7.9; 6.2; 1.4 | 9.2; 6.7; 1.2 |
| Cores: waiting for the disk; idle | 0.2; 11.2 | 0.1; 15.5 | 0.1; 13.5 |
| The clients' carriers: cores; threads waiting for a CPU | 7.3; 2.5 | 5.5; 2.0 | 8.6; 2.5 |
| The clients' event loops | 2.2; 0.8 | 1.8; 0.8 | 1.1; 0.7 |
| The servers' event loops | 6.2; 1.2 | 4.9; 1.1 | 5.5; 0.1 |
| Apply, on all servers | 0.8; 0.1 | 0.7; 0.1 | 0.35; 0.02 |
| The disk: MB/s written; busy | 254; 46% | 186; 41% | 128; 34% |
| Of that: logs; new versions and deltas; compaction and merges; clients' caches | 109; 69; 31; 24 | 79; 51; 14; 25 | 38; 53; 15; 16 |

**Why the slowest were slowest.** At 4x, six of 58 sampled periods of 5 s had an edit p99 of 24 to 62 ms, and the others at most 17. In five of the six, all after 320 s, renders stayed below 3.7 ms, so only commits waited.
They came about 35 s apart, like the disk's [slow periods](bugs/bug-1401-merges-saturate-a-shared-disk.md). The first run at 4x had those too, and its slowest renders were in periods with 3 to 6 cores of steal time.
The typical request is two to seven times its limit, and a re-index 25 times. No serial thread is saturated, but threads wait for a CPU while a third of the cores are idle.

## The round's targets

| | Least | Measured | Commit | Met | What stands in the way |
|---|---|---|---|---|---|
| `vandel`, three servers, five minutes, three runs | 4x | 4x missed twice, with edit p99s of 32 and 23 ms. 3x held once | 748a06a2 | **No** | The disk's slow periods (bug 1401). At 5x, also the renders (bug 1263) |
| The same for 12 minutes | No stall above 250 ms | [650 s at 4x](long-runs-0.5.md#the-stalls), unchecked: the longest log write took 150 ms, and one period's re-index p99 was 1.5 s | 34ca6f08 | **Not shown** | That period was bug 1400. No run since its fix has passed ten minutes |
| Disk writes, KB a transaction | 16 | 12.8 and 12.9 at 4x. About 15.8 from 420 to 510 s | 748a06a2; 34ca6f08 | Yes | The log is 6.3 KB; large reserved votes and large objects are logged whole |
| Re-index p99 with plain retries | 250 ms, and no failure | 532 ms, and no failure; 10,019 ms before | 748a06a2 | **No** | Overlapping re-indexes are serial, so a slow commit delays all that wait. A prototype had 162 ms |
| Goodput at 12x; recovery | 75% and no decay; 3 s | 57%, falling from 8,443 to 3,372 commits a second; 11.6 s | 748a06a2 | **No** | The backlog may not be refused, and [fills the clients' heap](long-runs-0.5.md#overload-fills-the-clients-heap) (bug 982) |
| Round trips for an update of the hot node | None is refused at 50 a second | None was refused at 3x or 4x on one machine. [On separate machines](separate-machines-0.5.md), about 2 round trips, and refusals from 6x, or from 4x with steal time | 748a06a2; afbc7192 | Up to 3x | Its updates are serial, and each round trip lengthens with the load |
| The last client after a power loss | Half of the start's time | 5.3 to 9.4 s, against 9.1 to 12.7: [62%](restart-storm.md) | Before the final code | **No** | The first client serves only after 3.7 to 4.4 s (bug 983) |
| `publishing`, standalone, five minutes | 8x | Held twice; one run had 1.16 cores of steal time, and does not count | 748a06a2 | Yes | 12x was not run. In 0.4, 10x missed on [CPU scheduling](cpu-scheduling.md) |
