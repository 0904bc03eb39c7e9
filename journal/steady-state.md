# Long runs, restarts and small machines

Unless stated otherwise, figures are from 8-core AMD EPYC VMs on shared hosts.

## Where a server's memory goes

A 45-minute run had shown resident memory growing by 0.9 MiB a minute, twice what 16 bytes for each
created object explain. The run was repeated for an hour at `f73e75d`, with 200,000 objects of full size
and native memory tracking. Every five minutes it took a class histogram, `jcmd System.map` and
`jcmd System.native_heap_info`.

The first attempt was useless: each histogram's full collection shrank the heap, which then regrew by
100 MiB a minute. The second used a fixed, pre-touched heap.

| Server 0 | Minute 5 | 25 | 45 |
|---|---|---|---|
| Live heap, MB | 32.7 | 33.5 | 33.2 |
| Committed by the JVM, MiB | 1,189 | 1,188 | 1,187 |
| `malloc`, in use, MB | 46.0 | 44.1 | 42.5 |
| `malloc`, freed but kept by glibc, MB | 171 | 184 | 192 |

Nothing leaks. Resident memory grew by 1.0 MiB a minute, in two parts:

- **The index, about 0.7 MiB.** It costs 16 bytes for each *issued* OID on a page that has any object.
  An attempt that conflicts has used up the OIDs of its creates: 2.5 million OIDs were written for
  1.6 million created objects. The earlier estimate counted only the objects.
- **glibc, about 0.3 MiB.** Its arenas keep their high-water marks. `jcmd System.trim_native_heap`
  returned 67 MiB at minute 47. Periodic trimming was not made a default: it locks each arena in turn,
  and the amount is small.

The clients' process kept 1,710 descriptors and a live heap of 94 to 100 MB. Its direct buffers grew from
143 to 160 MiB, the last 3 MiB of that in 20 minutes. The histories took 5.2 GiB, and checking their
311 million loads took 2.7 GiB of heap and about a minute.

In that run 765 transactions timed out between minutes 40 and 46. The VM was slower then (render p99
about 130 ms instead of 40), and with a tenth of the default objects re-indexes conflict so often that they
queued for 30 s. The queue drained by itself.

Two more hours ran at `d914049`; [the figures of 0.1](figures-0.1.md#an-hour-at-1x) repeat the first. With the default number of
objects, 3.7% of the attempts conflicted, none failed, and memory grew by 0.8 MiB a minute. With 200,000, 11%
conflicted and 19,008 transactions failed, nearly all by timeout, in minutes 1 to 16 and 44 to 54. Those were
the periods with the most steal time, up to 16%. Nothing sheds such a queue of contended writers before their
timeouts do; that was not addressed.

At `4f127bd` the hour grew as at `bd2dea6`, by 43 MiB against 41. Its disk would have filled before the end, so from minute
28 a script moved the benchmark's histories to a second volume while they grew. A second hour, started as a fallback, was
stopped unchecked after 35 minutes when the first had passed. It had no failed transaction when last read, a minute earlier.

That hour's render p99 was 61 ms, against 23 ms at `bd2dea6`. The suspect was the new default of four event loops, which puts
twelve on these 8 cores. Alternated short runs with 500,000 objects show no regression, although they could hide a small one.
The p99 follows the time for which the host withheld the cores:

| Variant | Render p99, ms | Steal time of each run, s |
|---|---|---|
| `5a86486`, 50 s, on two machines | 69, 25, 33, 25 | 11, 1, 4, 3 |
| `4f127bd`, the same | 38, 26, 46, 20 | 2, 2, 5, 1 |
| `4f127bd` with two loops, 20 s after a short warm-up | 82, 95, 53 | 7, 14, 4 |
| With four loops, the same | 51, 106, 66 | 3, 13, 5 |

## Restart after a bulk load

Checkpoints were only timed, so a server killed at the end of a fill replayed up to 5 s of writes at full
speed. `SingleServerBenchmark` ran in three rounds, with more objects in each so that the kill falls at
another point of the cycle. Seconds from process start to the first load; an idle restart takes about 1.8:

| `storage.checkpoint_size` | 34 to 43 million objects of 8 bytes | 2.3 to 2.9 million of 2 KB |
|---|---|---|
| None | 4.6, 3.6, 5.2 | 3.8, 3.5, 3.4 |
| 256 MiB | 3.9, 2.9, 3.6 | 3.2, 2.3, 2.9 |
| 64 MiB | 2.3, 1.9, 2.4 | 2.0, 2.4, 2.2 |

No setting slowed the fill. Bytes alone would not bound the first column, so each write counts as 100
more bytes. The default is 128 MiB, between the two: every checkpoint syncs several files on the disk
that commits wait for, and at that size the timer still comes first at the publisher's load.

## The primary role moved back after a transfer

Six runs of `MembershipTest` on 2 cores did not show it. A loop of transfers beside four spinning
processes, with MicroRaft's log enabled, did, once in 30 transfers:

1. The target needed 190 ms to sync its new term, and then refused a heartbeat that had been waiting.
2. That refusal reached the old leader before the vote request did. The old leader stepped down, had cast
   no vote, and so started a pre-vote at once.
3. The third voter had not seen the vote request either. MicroRaft exempts the current leader from
   leader stickiness, so the voter granted it, and the old leader won the next term.

The hand-over of a slow leader was the other suspect; it appeared in no log. Now the target, the old leader
and each voter that grants the transfer's vote start no other election for three election timeouts. If
the target dies in just that moment, failover takes that much longer. Afterwards 40 of 40 transfers took one
term. That is weak evidence by itself, but `LeadershipTransferTest` forces the order and fails without the
change.

In another loop the target's sync outlasted MicroRaft's limit for a transfer, 360 ms. `transfer-primary`
now makes up to three requests.

## A mass return

When 400 clients returned at once, the others' edit p99 was 120 to 730 ms. To isolate the server, `bench
absence` now runs the returning clients in their own process. Server, other clients and returning clients
had 3, 2 and 3 cores, at scale 0.3. Separate machines were not used, because their tunnelled network would
have spent the server's cores on the 15 GB of summaries.

| Step | Others' edit p99 while the caches open, ms | Afterwards, ms |
|---|---|---|
| One JVM for all clients, on 3 cores | 1,817 | 57 |
| Own process | 306, 336, 440 | 33, 6, 20 |
| The large union is reused | 490, 351, 423 | 8, 7, 6 |
| The harness syncs its cache copies | 76, 50, 27, 176, 32, 19 | 20, 12, 11, 16, 108, 19 |
| The server has a fixed, pre-touched heap | 14, 28, 26, 25 | 7, 8, 8, 11 |

Before the return the p99 was 4 to 11 ms, except in two runs on a disturbed host (20 and 63 ms).

- **The union** of the whole absence was keyed by all its ranges, so each new bucket, every 4 s, made the
  server compute it again, and keep each 35 MB copy until its last client had it. The newest buckets now form
  a small union of their own. The gain is within the noise of these runs.
- **The stall of 0.4 s** was not the server's. `vmstat` showed the 1.6 GB of cache copies, which the harness
  had left unsynced, written in one second to the disk of the server's log.
- **The remaining outliers** coincided with G1 pauses of 130 and 228 ms while the heap grew.

## The test command on 2 cores

`bin/test`, with `peers/` and the Python checks, on two VMs whose speed drifted by about 30%. Every run in the table passed.

| Variant | Seconds |
|---|---|
| In sequence | 953 |
| With more tests, on the slower VM, and only C1 in `benchmark` and `cli` (chosen) | 1,143 |
| That with two Maven threads | 933 |
| That with the Python checks beside Maven | 1,090, 1,026 |

Measured back to back, C1 cut the tests of those two modules from 285 to 198 s. The cores are about 75% busy
in sequence, so overlap can gain little, and it puts six or more JVMs of fault tests on two cores.

At `d914049` the sequence took 974 and 1,365 s. The Java checks and 58 Python tests passed;
`test_plot_latency.py` could not be imported, because the VMs' Python environment lacked matplotlib.
