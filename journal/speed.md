# What limits the score

## Roofline at scale 10

| Resource | Demand | Supply on one 32-core machine |
|---|---|---|
| Misses | 250,000 a second. The hit rate is 69% and an infinite cache gives 70%, since invalidations and first reads cause the misses | |
| System calls per miss | Two sends at about 12 µs each on loopback, two receives, one `preadv2`, up to four wake-ups | About 45 µs, or 11 cores |
| Invalidations | 400 clients probe 91,000 OIDs a second each, at 38 ns in a cold filter | 1.4 cores |
| Hits, payload checks and the generator | 550,000 hits a second, of about 4 KB | About 6 cores, from the profile at scale 7 |
| Commits | 12,000 a second through coordinator, log and apply | Under 1.5 cores a server |
| Disk | 150 MB/s compressed, logged and stored by three servers, plus compaction | About 1.2 of 2.8 GB/s |

That is about 24 cores of 32, so the throughput fits, barely. The render limit does not follow from
it. The 99th-percentile render makes about 20 dependent misses, so 5 ms allows 250 µs for each, with
all queueing, on threads that are then 70% busy. One render in 60 also reads an object of 600 KB on
average, which alone takes a millisecond or more.

Re-indexes have their own ceiling. Two of them share an object about half the time, and must then run
one after the other. At 120 a second, each may hold its reservation for little more than 10 ms.

## Measuring was the first problem

The development machine returns free memory to its host, so touching new pages showed up as 20 to
65% steal, and tail latencies there meant nothing. It served for CPU profiles. All latencies below
come from a separate 32-core machine, with steal under 13% and mostly under 3%.

## Steps

1. **Ratis and RocksDB** did not sustain scale 1 (`baseline.md`). MicroRaft with our own log files and
   the segment store sustain scale 5 (`replicated-log.md`, `object-store.md`).
2. **A backlog never drained.** A vote that waited for one lock kept its place on all its other
   objects, so one reservation stalled a convoy. The convoy's bytes then filled the commit queue, which
   refused the reservation holder's own vote. Waiting votes now delay no writer, are rejected as soon as
   they have lost, and a holder's vote has room of its own. Not measured by itself.
3. **Compression** (`compression.md`).
4. **Wake-ups.** At scale 2, futex calls were a quarter of the clients' CPU. Event loops now poll for a
   moment before they sleep. By itself (rows 2 and 3 below) that cut the median render at scale 3 from
   1.22 to 0.85 ms for 2.7 more cores, and gained nothing at scale 5 and above, where the loops are busy
   anyway.
5. **Invalidation probes** took 44 ns. We guessed that the varint decoder's branches kept their cache
   misses from overlapping, and decoded in batches of 64 first. They then took 40 ns, within the noise:
   the guess was wrong, and the cost is probably TLB misses over 400 filters. A real host has one client.
6. **Edits waited behind the whole queue of reservations** under overload, because each reservation
   entered the lock table after four overtakes. Now only the oldest does, and small ones go first. At
   scale 7 the edit p99 was 39 to 155 ms with it (five runs) and 46 to 464 ms without (five runs), with
   other settings varying too.
7. **Client event loops saturate first**, while a third of the cores idle. Their number mattered more
   than any other setting, so the default is now one per core.

## Settings

One run each, 10 s per scale, 400 clients, three servers. Rows marked * have step 6. Render p50 / p99
in ms.

| Collector | Client loops | Carrier threads | Server loops | Poll, µs | Scale 3 | Scale 5 | Scale 7 |
|---|---|---|---|---|---|---|---|
| G1 | 8 | 8 | 3 | 100 | 0.78 / 9.8 | 1.73 / 22 | 4.01 / 57 |
| ZGC * | 8 | 8 | 3 | 100 | 0.85 / 8.6 | 1.65 / 23 | 2.80 / 47 |
| ZGC | 8 | 8 | 3 | 0 | 1.22 / 10.5 | 1.64 / 21 | 2.61 / 49 |
| ZGC * | 6 | 6 | 2 | 100 | 0.67 / 7.5 | 1.01 / 78 | 2.85 / 56 |
| ZGC | 10 | 12 | 3 | 50 | 0.76 / 5.0 | 0.95 / 8.9 | 1.47 / 21 |
| Shenandoah * | 8 | 8 | 3 | 100 | 0.78 / 7.6 | 1.42 / 26 | 2.43 / 44 |
| G1, 128 MB young | 8 | 8 | 3 | 100 | 0.63 / 7.1 | 0.95 / 16 | 2.46 / 52 |
| ZGC * | 8 | 16 | 4 | 30 | 0.93 / 7.6 | 1.57 / 35 | 4.24 / 66 |
| ZGC | 8 | 8 | 3 | 400 | 0.63 / 4.9 | 0.86 / 12 | 1.43 / 25 |
| ZGC, caches on tmpfs * | 8 | 8 | 3 | 100 | 0.71 / 6.3 | 0.96 / 18 | 1.59 / 29 |

The collector makes no clear difference, so servers keep the JVM's default. `bin/score` combines what
helped: more client loops and longer polling.

## Before and after

`84ce0c4` (MicroRaft and segments, before steps 2 to 7; G1 and default threads) and `1a974a6`
(`bin/score`) ran alternately, with seeds 1 to 3. The gain includes those settings. Render and edit
p99 in ms; the host delayed the first `84ce0c4` run and the 300 s run most (197 and 133 s of
virtual-CPU wait, against 5 to 73 s for the others).

| Scale | `84ce0c4` render | `1a974a6` render | `84ce0c4` edit | `1a974a6` edit |
|---|---|---|---|---|
| 1 | 9.2, 6.2, 6.9 | 4.0, 3.7 | 14, 5.5, 6.3 | 5.2, 5.3 |
| 3 | 21, 9.3, 17 | 5.3, 3.8; 8.2 over 300 s | 27, 12, 21 | 28, 7.5; 2,832 over 300 s |
| 5 | 102, 30, 46 | 16, 8.2 | 425, 30, 47 | 19, 11 |

## After the baseline

Tuning on 10 s steps had hidden periods of slow commits; `disk-stalls.md` has their causes.
`scheduling.md` follows the render tail, and `candidates.md` measures io_uring, deltas, refreshing ahead
and compression. What each change gained by itself:

| Change | Gain |
|---|---|
| Pinned threads | Render p99 13 → 7.5 ms at scale 5 (medians of five alternated rounds) |
| Polling callers, when pinned | 7.5 → 6.5 ms, likewise |
| One pinned dispatcher | 4.4 → 2.5 ms at scale 6; single steps, not alternated |
| Slices on event loops | Unpinned, three alternated pairs at scale 5: 16, 11, 6.5 → 8.3, 9.9, 7.1 ms. The first pair is host noise, so **no gain was shown**. Pinned, it was not measured by itself |
| Invalidation probes in bulk | 35 → 31 ns with 400 caches. We had hoped for 10 ns, the machine's rate of independent reads |
| Huge pages for the cache | An index lookup 299 → 267 ns; a whole hit unchanged |
| Paced disk writes and deletions | No log write of 100 ms in the later five-minute runs on the first machine. Not alternated |
| Raft and commit loops no longer poll on shared CPUs | Edit p99 25-30 → 10-14 ms at scale 6 on a busy host; not alternated |

These changes had costs: a slower restart storm, a slow idle commit with explicit polling, and dropped
installs. `scheduling.md` and `disk-stalls.md` have their causes and fixes. Edits and the catalog had not
gained at all, so the commit path came next (`commit-pipeline.md`, `reservations.md`):

| Change | Gain |
|---|---|
| A window of 32 log entries | Edit p99 12.9 → 10.8 ms at scale 4; 10 to 15% more commits at the peak |
| A queue of reservations for each object | A hand-over with 1,000 waiters 0.3 → 0.01 ms |
| Prefetching under a reservation | The catalog's publish p99 27 → 22 ms at scale 2 |
| Tree nodes kept by their transaction | The catalog's publish p99 54 → 40 ms at scale 3 |

## Why not 10x

With the probe of `scheduling.md` at 215 ns, one step of 7 s held the latency limits at scale 10: render
3.3 ms, edit 15 ms, re-index 76 ms. The step before it, at scale 9 and 237 ns, missed them (22, 53 and
565 ms). Three limits of the machine keep that from lasting five minutes.

**The disk's write budget comes first.** The virtual disk slows to 4 to 33 ms a request once 12 to 14 GB of
distinct blocks were written within 35 s, and a plain write loop reproduces that. Three servers at scale 5
write 14 to 15 GB in that time. In two such runs the edit p99 was 85 and 95 ms, although most periods of the
first had 9 to 14 ms. `disk-stalls.md` has the probes and the options tried. Scale 10 would write twice the budget.

**Memory latency on a shared host.** At scale 9, 22 cores run event loops and carriers, the others'
threads need about 7, and the client loops are 63 to 83% busy. Their profile is cache misses and
loopback system calls; no function of ours but the invalidation probe exceeds 4%. When other tenants take
memory latency from 170 to 300 ns and more, for minutes at a time, the same work needs about half as much
CPU again. Within one run at scale 6, the render p99 was 1.3 to 2.0 ms in periods below 180 ns, and 4 to
24 ms in most periods above 230 ns. Re-indexes then hold their reservations for longer, and queue.

The host can also withhold CPU time. Two five-minute runs at scale 4 ran at commit 9d68605, shortly before the
published ones. In one the cores waited for 946 s in all, and the render, edit and re-index p99 were 40 ms, 90 ms and
20 s (it also retained less log, 128 MiB). In the other they waited for 225 s, and the limits held at 3.7, 10 and 50 ms.

**Disk space.** A five-minute run at scale 6 peaked at 61 GB, above the limit of 60: 12 GB of caches,
and for each of three servers the live data, 20 s of history, and garbage near its optimum
(`object-store.md`). Compacting harder saves nothing, because an emptied file must outlast the history.

**The bound depends on the machine.** On a later one, at commit 4f127bd, three servers held scale 5 in two runs of three. The
third had slow commits and normal renders for its first 30 s, soon after the population; the disk was not recorded. A single
server, which writes a third as much, held scale 8 there three times, and missed only the render limit at scale 9. The
previous release did not run on that machine, so these are not gains of the code.

**Unexplained.** Three five-minute runs had one period of 5 s, each about 70 s into the measurement, with
a render p99 of 23 to 86 ms. The timing suggests an event of ours, not the host's. It did not appear in the
published runs.

## Not tried

- Letting the caller's thread send its own request, which would save one hand-off in each miss. It
  needs pending loads to be registered under a lock, against the rule that one thread owns a session.
- Running transactions on their client's event loop, which would save both hand-offs. Application code
  could then delay invalidations.
- Writing each byte once, with the log as the store's segment, and a push of hot objects by the server.

## Against the baseline, twice

The first comparison, at commit d914049, had one pair on each of three workloads. Renders gained, but the edit p99 was
over 20% worse in five of 12 steps, and the catalog committed 7 to 14% less at scale 3. That led to the work on the
commit path. In the second, at bd2dea6, the catalog gains at scale 3 in all three pairs, and edits gain at the highest
scale in four pairs of five. At low scales they still do not, and seven of 20 steps are over 20% worse. Four of those are one
run on a busier host. Three single steps had slow commits with normal renders (38, 41 and 122 ms), as one of the
baseline's had (982 ms). They look like the disk's write budget after the population, but we did not record the disk then.

## The final runs

The manual's figures are from 4f127bd, and no run failed or was repeated. At bd2dea6 three servers at scale 4 had a
render p99 of 2.4 to 2.8 ms and an edit p99 of 8.3 to 9.4 ms, with 5 to 26 s of CPU wait. Seeds 51 to 53 have 2.6 to
3.3 and 8.6 to 10 ms, with 45 to 59 s.

A rehearsal at scale 4 missed the render limit, so we alternated it with the release. That showed no regression.
These are all the full-size rehearsals at that scale, in steps of 15 or 20 s:

| Machine | Commit | Render p99, ms | Edit p99, ms | CPU wait, s |
|---|---|---|---|---|
| 1 | e4276b6 | 5.8 | 19 | 54 |
| 2, alternated | 5a86486 | 7.0, 3.5, 6.6 | 436, 8.9, 32 | 87, 40, 100 |
| 2, alternated | e4276b6 | 3.7, 3.5, 2.7 | 10, 8.9, 7.4 | 23, 32, 58 |
| 3 | b01520a | 15 | 40 | 460 |
| 4, memory touched first | b01520a | 2.6, 3.1 | 7.9, 688 | 15, 39 |

A new machine's first run often had much CPU wait, perhaps for the host's page faults. So the manual's runs of seeds 51 to
54, the peers and the baseline followed one pass over 96 GiB of memory. Its gain was not measured by itself.

The third comparison with the baseline (seeds 21 to 25) has lower render tails in every step. But its first step, at
scale 1, again had slow commits with normal renders: in three runs of five, and in none of the baseline's. One catalog pair
of three is worse at scales 2 and 3, with 88 s of CPU wait against 33 s.

Three more runs with `--scale 1,1,1,1` show that the slow step follows the population, whatever its cause, and is not
the steady state at scale 1. The disk's write budget is the guess; the disk was again not recorded.

| Seed | Edit p99 of each step, ms | Render p99, ms | CPU wait, s |
|---|---|---|---|
| 21 | 75, 4.6, 5.9, 4.5 | 1.5 to 2.1 | 1 |
| 22 | 47, 4.3, 6.5, 5.4 | 1.5 to 1.9 | 2 |
| 23 | 120, 89, 109, 116 | 59 to 103 | 1,057 |
