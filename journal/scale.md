# Scale, tails and idle latency

The component figures had been taken on an overloaded machine, and some targets had none. Everything
here ran on 8-core AMD EPYC virtual machines that ran nothing else. Their hosts were shared: one
machine had 8% steal, and the same run differed up to twofold between machines, so only comparisons
on one machine count. The final figures are in [figures-0.1.md](figures-0.1.md).

## Idle commit

A bare round trip took 85 to 120 µs and an fsync 120 to 190 µs, so the floor is about 330 µs. A commit
took three times that. By the code, it wakes about eleven threads in turn, and these machines take
about 45 µs for each wake-up. `FailoverBenchmark --scenario IDLE`, p50 in µs of each trial through the
primary:

| Event loops poll for | Machine A | Machine B |
|---|---|---|
| Nothing | 1,138, 1,049 | |
| 100 µs, the Raft loop not at all | 1,003, 1,055, 1,010, 841, 1,020, 1,024 | 1,234, 1,338, 1,643, 965, 1,193, 727 |
| 100 µs, the Raft loop too | 1,147, 994 | 1,286, 775 |
| 100 µs; the Raft and commit loops 600 µs | 651, 663, 681, 628 | 840, 1,183, 912, 767 |
| 600 µs, all loops | 462, 450 | 485, 386 |
| 600 µs, all loops and the apply thread | 451, 409 | 629, 442 |

Polling for 100 µs does nothing here, because each loop then waits for an fsync that takes longer.
Spinning in the apply thread adds nothing measurable.

The cost, with three servers and 100 clients sharing 8 cores at 0.5x (12 s each):

| Event loops poll for | Render p99, ms | Edit p99, ms | Server cores | Client cores |
|---|---|---|---|---|
| 100 µs, the Raft loop not at all | 21, 19, 12, 5.9 | 23, 22, 18, 9.8 | 2.8, 2.9, 2.9, 2.6 | 2.1 to 2.4 |
| 100 µs, the Raft loop too | 19, 9.5 | 23, 14 | 3.0, 3.0 | 2.2 to 2.3 |
| 100 µs; the Raft and commit loops 600 µs | 26, 19 | 27, 22 | 3.5, 3.4 | 2.1 to 2.2 |
| 600 µs, all loops | 23 | 26 | 3.6 | 2.7 |

The host became quieter during these runs, so p99 shows no clear difference. Long polling meets the
idle target, but takes 1.2 more of the 8 cores. It therefore stays behind `-Dtidemark.pollMicros=600`,
which now reaches the Raft loop too. These figures are for polling that yields; `scheduling.md` explains why
an explicit value no longer does, and it then needs a core for each loop.

At 4f127bd the p50 was 1.2 to 2.7 ms on nine machines, against 0.88 to 1.2 ms on one quiet machine before. The guess was
the larger number of event loops on 8 cores. Alternated runs show no such effect: in them, each p50 above 1.4 ms came with
at least 2% of steal time. The p50 in µs, and the steal time in %:

| Commit | Machine C | Machine D |
|---|---|---|
| 5a86486 | 1,280 (2.1), 1,225 (1.6), 3,065 (8.2) | 1,241 (0.7), 1,310 (0.3), 821 (0.6) |
| 4f127bd | 3,225 (5.9), 1,084 (0.0), 1,257 (0.7) | 1,047 (0.1), 856 (0.2), 1,646 (2.1) |

A third machine had 22% of steal time. It took 6,607 µs at 5a86486, and was abandoned before its first pair ended.

## Miss and hit

A miss took 180 to 265 µs, 2.1 to 2.7 times a bare round trip, until the event loops polled; since then
it takes 54 to 85 µs. That is below the bare figure because the bare threads block.

A uniform hit among 2 million objects misses its target. The profile of `load` shows memory latency: 33%
is the first access to the mapped record, 22% the index, 18% the copy out of the mapping, 8% the second
copy and 4% the checksum. Huge pages for the heap gained nothing (2.1 to 2.8 µs, against 1.9 to 2.7).
Avoiding the second copy is what `read` does, and that too takes 1.7 to 2.1 µs, so nothing was changed.

## Start of a server

A wall-clock profile put 705 of the main thread's 1,665 ms in picocli, which built the model of every
subcommand, and through `certificate` loaded the X.509 classes. Milliseconds until an empty server is
ready, alternately:

| | Machine A | Machine B |
|---|---|---|
| All subcommands mounted | 1,523, 1,653, 1,379 | 2,388, 2,519, 2,477 |
| Only `server` | 1,180, 1,128, 1,245 | 1,366, 1,380, 1,976 |
| The same, with an ahead-of-time cache | 681, 543, 662 | 1,113, 763, 931 |

The cache is 44 MB and belongs to one JDK build and class path, so the operator creates it. A dynamic
CDS archive gained less (2.0 s to 1.2 s, against 1.0 s). Parsing the TOML file takes another 225 ms,
nearly all of it Jackson's class loading.

A server killed directly after a bulk load needs 3.2 to 9.1 s, because it replays up to one checkpoint
interval of writes at 200 MB/s or more. A checkpoint triggered by bytes would bound that; it was not
built.

The start seemed to have slowed from 1.1 to 1.3 s at 644f968 to 1.5 to 1.7 s. That was the machine: alternated on one,
18 starts each took 1.44 to 1.89 s at 644f968 and 1.33 to 1.74 s at 1440409.

## Backup and store copy

A backup of 2.1 GB took 26.4, 25.6 and 23.4 s, although the throttle allows 10 s. The copy requested
one chunk of 2 MiB, checked it, wrote it and only then requested the next. With four in flight it takes
20.3, 21.0 and 21.1 s. That is less gain than expected, and the rest was not profiled: that disk wrote
new blocks at 208 MB/s in a test with `dd`, and the command also starts a JVM and reads every file again for its checksum.

A backup of 2.2 GB seemed to have slowed from 16 s at 644f968 to 20 s, and then 25 s, each on other machines.
Each pair of rows alternated on one machine:

| Version | Seconds |
|---|---|
| 644f968 | 26.6, 24.9, 23.4 |
| 1440409 | 24.1, 23.8, 22.7 |
| 4f127bd | 24.9, 24.9, 25.0 |
| 4f127bd, `replication.copy_rate=10GiB` | 20.1, 20.5, 22.4 |

So it was no regression. The throttle costs 3 to 5 s although the copy reaches only half its rate. A likely cause,
not tested: it gives no credit for the time in which the receiver syncs 16 MiB, and only 8 MiB are in flight.

## Tails

Three servers and 100 clients on one machine, at 0.5x, in periods of 15 s. The CPU time of the
compactor's writer showed when compaction began. Checkpoints about doubled p99.9, in a single
comparison whose later periods, with checkpoints and compaction, were as good as those without either;
so that may be the host's noise. A store copy doubled p50 and p99.9. Source and receiver shared one disk
and the cores, and the receiver's JVM was cold, so this is an upper bound.

With a memory limit, one of three periods had a stall of 0.6 s in some loads, while commits continued.
Its cause was not found.

## 4,000 clients

With every process on one machine, 4,000 clients were overloaded at 0.25x, although 100 clients held
0.5x with a render p50 near 1 ms. The guess was fan-out, at up to 200,000 socket writes a second. Raising
`network.max_fan_out_delay` from 20 to 200 ms confirmed it: render p50 fell from 78 to 255 ms to under
4 ms on one machine, and from 123 to 318 ms to under 5 ms on another. So cores for fan-out, on servers and
clients, grow with the client count and not with the load. Two read replicas on the same cores made it
worse on all three machines tried.

### On separate machines

At d914049, one or three of the four client machines had a render p99 of seconds at 1x (3.3 and 7.4 s overall), and
nothing had been sampled. Three runs at bd2dea6 sampled every machine's CPU by thread, memory and GC pauses. The tails
did not recur, so their cause stays unknown. Means over the 30 s at 1x, as ranges over the machines:

| Servers | Render p99 by client machine, ms | Tunnel's busiest thread: clients, servers | Server's busiest event loop | Clients' steal |
|---|---|---|---|---|
| 3 | 555 to 792 | 71 to 73%, 75 to 78% | 84 to 89% | 5 to 10% |
| 5 | 350 to 606 | 78 to 91%, 68 to 74% | 72 to 83% | 0 to 11% |
| 5, two event loops | 451 to 904 | 83 to 95%, 60 to 76% | 34 to 52% | 0 to 10% |

The first guess was the single event loop that a 4-core server gets. A second one gained nothing. Memory and GC are
excluded for these runs: no major faults, and at most 150 ms of pauses in a period. That leaves the tunnel, which carried
100,000 to 150,000 segments a second on each client machine. With so little headroom, a machine that loses CPU time
to its host would queue for seconds. That fits the earlier runs, but was not tested.

### Which transactions fail

At bd2dea6, 0.03 to 0.15% of the transactions failed at 1x, and the report did not say which. It now names each
failure's type. Every run since then, with 4-core servers and 8-core client machines; pairs are 0.5x, 1x:

| Commit | Servers, client machines | Render p50, ms | Visibility p50, ms | Hot node commits/s | Failed hot node updates | Re-indexes | Publications |
|---|---|---|---|---|---|---|---|
| e4276b6 | 5, 4; a voter with 53% steal | 73, 104 | 10, 9 | 18, 18 | 433, 456 | 0, 49 | 0, 17 |
| 8c57ebf | The same machines, 52% steal | 50, 75 | 21, 18 | 26, 22 | 120, 300 | 0, 32 or 33 | 0, 8 or 9 |
| 4f127bd | 9, 10 | 31, 38 | 10, 10 | 35, 27 | 0, 96 | 0, 15 | 0, 2 |
| 4f127bd | 5, 10 | 31, 46 | 19, 18 | 37, 28 | 0, 70 | 0, 16 | 0, 0 |
| 4f127bd | 5, 4 | 32, 47 | 20, 19 | 45, 37 | 0, 0 | 0, 0 | 0, 0 |
| 4f127bd | 3, 4 | 33, 48 | 31, 27 | 44, 36 | 0, 0 | 0, 3 | 0, 0 |

The hot node's rate is its commits over the time until the period's last transaction ended. It is offered 50 a second
at every scale, and its writers run one at a time, so latency bounds it and more machines cannot help. The
failed share only tells whether that queue reached the `retryTimeout` of 30 s before the arrivals ended. The two runs
within the limit therefore do not show a sustainable load.

The guess that ten client machines would relieve the tunnel was wrong. Its thread fell from about 80% to 55% on them, but stayed
near 70% on the servers, and the render p50 did not move. Those two runs elected another primary, with 3 to 4% of steal
instead of none and longest commit gaps of 0.5 to 0.7 s instead of under 0.3 s. Each configuration ran once, so the two
causes are not separated. The first two rows differ by the spacing of fan-outs and the slicing of loads ([overload.md](overload.md)).

### Silence timeouts while caches warm

Each client machine warms 64 caches at once with batches of 500 objects, and many clients then leave their server after
1.2 s without a message. The suspect was the longer load slices. Three voters with two event loops each and four client
machines, alternately:

| | Silence timeouts | Warming on the slowest machine, s |
|---|---|---|
| 355a2d4, with slices of 60 µs | 1,096, 1,306, 1,042 | 19.7, 21.2, 18.5 |
| 4f127bd | 944, 1,107, 819 | 18.4, 19.5, 17.5 |

So the slices are not the cause. In the full run with three voters the event loops were at most half busy meanwhile, and the
two servers that lost clients retransmitted about 1,500 segments a second, against 150 on the one that gained them. That points at
packet loss in the tunnel. Over loopback, 4,000 clients had no such timeout.

## On paper

None of this section was run.

**1.5 TB, 300 million objects.** The object count and the shortage of memory were tested separately.

| Resource | Estimate | From |
|---|---|---|
| Server memory | 5.1 GB, and the rest as page cache | Measured at this count |
| Disk | 2.5 TB; about 1.4 TB for half compressible bytes | The formula in docs/storage.md |
| Disk reads at 10x, on each of three servers | At most 77,000 a second, 620 MB/s | 29% of 800,000 loads miss; 8 KB each. One NVMe device suffices; a network volume does not |
| Restart | 2 s, with the index complete in the background | Measured at this count; no segment is scanned |
| Export, import | 0.7 to 1.4 h, 1.4 to 2.2 h | The measured rates |
| Backup or store copy | 2.2 h for half compressible bytes, 4 h for incompressible ones | 105 MB/s of stored bytes |

**3 billion objects, 15 TB.** No format ends there: OIDs have 40 bits, and a record address covers 8 PiB.
The index grows by 16 bytes per object (from 0.35 to 5.1 GB between 3 and 300 million), so it takes
48 GB, and about two minutes to load in the background. The server needs 60,000 open files. A change
summary can reach 375 MB. The first real obstacle is replacing a server: a copy takes 20 h at the default
throttle, and the other servers keep their logs for that time, which is about 1 TB at 1x. It needs a
higher `replication.copy_rate` and the disks for it.

**Where one primary ends.** Read replicas take loads and fan-out, so only writes are bound to it.

| Limit | Reached at | From |
|---|---|---|
| One contended object | About 115 commits a second on a saturated machine; at best one per miss and commit, about 900 | The date leaf in reservations.md; idle latencies |
| Disk writes | 33 MB/s for each multiple: 30x at 1 GB/s | 14 MB/s of compressed objects, once in the log and 1.4 times in the store |
| The primary's network, two standbys | 45x on 10 Gbit/s, if it serves no loads | Twice 14 MB/s for each multiple |
| Validating and applying objects, one thread each | About 300x | The fill created 2.6 to 3.1 million small objects a second |

So contention and then disk bandwidth end it, long before the single commit thread's work per object
does. Beyond about 30x the data would have to be split among several databases.
