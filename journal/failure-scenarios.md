# The three load failures, run at full size

`docs/scenarios.md` describes the commands. The runs of the first five sections were on a 32-core VM shared with other
builds and load tests, at load averages of 40 to 150 and up to 22% steal. Counts and checked answers
are valid. Times say little, and each full-size scenario ran once. The later sections are from quiet
8-core VMs, which differed from each other by up to a factor of two.

## Lock requests filled a connection

The first small `slow-client` run fell to 7 commits a second before any client had stalled, with a
render p99 of 18 s. Renders take no locks, so the connection itself had to be blocked. A server stops
reading a connection with 1,024 open requests. When all of them wait for locks, a reservation's holder
on that connection can neither load nor vote, and every reservation lasts until its expiry.

The client now keeps at most 128 lock-waiting requests on the wire. Loads, pings, finishes and votes
that hold a reservation are exempt. Raising the server's limit would only have moved the threshold.

Deliberate overload (`bench --clients 4 --objects 20000 --size-factor 0.1 --scale 3 --server-count 1`),
alternating, in the last five-second interval that each run reported:

| | Loads per second | Commits per second |
|---|---|---|
| No limit | 365; 12,896; 2,273 | 52; 65; 43 |
| Limit of 128 | 202,865; 136,661; 95,133 | 444; 261; 190 |

Reads survive now. Commits still stay far below the 3,600 offered: the limit does nothing about the
queueing in the lock table.

## Uploading votes that are known to lose

A profile of an overloaded server showed most of its CPU receiving and checksumming large votes that
then conflicted. The client often knows already, because the winner's invalidation arrived while the
body ran. A vote above 8 KiB is now compared with the last 32 KiB of invalidations first. Using the
cache's closed ranges instead would have needed no buffer, but a range may end early after a summary,
which would report conflicts that never happened. The gain has not been measured.

## Applying a large summary

With 300 million OIDs a summary is 37 MB in about 150 parts, against a hash index of 2 million
entries. Applying all parts on one thread, three alternating JVMs of three repetitions each:

| Method | Time | Memory |
|---|---|---|
| Merge 4 MiB of parts, scan the index, repeat (first version) | 1.18 to 2.47 s | 4 MiB |
| Scan once into a bitmap of cached OIDs, and intersect each part with it (chosen) | 0.45 to 1.06 s | 4 MB, and up to 50 MB briefly |
| Merge all parts, scan once | not built | 37 MB for the whole transfer |

Both closed the same number of entries. With the first version, a returning client took 3.3 to 4.0 s,
and 40 returning at once in one JVM took 36 s and raised the edit p99 of other clients in that JVM to
22 s. They share its event loops, on which summaries are applied, so that figure blames the harness
and the client, and says nothing about the server.

## Restart storm

400 clients with 2 million entries each kept their caches through three kills of a single server, and
a cache of the whole database kept exactly its unchanged entries. But they took 17 to 34 s to return,
at a load average of 146. With 20 clients at a load average of 63 it was 5 to 10 s, nearly all before
the first client returned. The causes were not separated.

One was found by reading: connections resolved their address on a virtual thread, behind the tens of
thousands of transactions that the first returning clients release. They use platform threads now.

## Hot node

Without injected delays, no reply crossed an invalidation in either run. Presumably this is because
the server answers loads of resident objects on the event loop that also sends the invalidations. So
an undisturbed run proves nothing about the race. With replies held for up to 40 ms, 737 and 1,570
crossed, and no read was stale.

## On quiet machines

Most earlier misses were the overloaded machine. Unchanged code gave a visibility p99 of 24 ms, restarts
of 2.3 to 3.7 s, and single returns of 0.7 to 2.0 s. What remained is below.

## Late clients queued behind the first ones

After a single server's restart, the first and the last client were 0.65 to 1.43 s apart, against a target of
1 s. Class-loading logs showed the port opening at 1.6 s and the first `Welcome` 0.15 s later. The clients'
backoff spreads their attempts over 0.32 s, so the first ones released their backlog on a cold JVM while
the others had yet to connect.

| 400 clients, three restarts | Until all serve, s | First to last, s |
|---|---|---|
| Before | 2.66, 2.61, 2.67 | 0.94, 0.96, 0.94 |
| C1 only (another VM); rejected, since it would lower the peak throughput | 2.21, 2.36, 2.15 | 0.43, 0.83, 0.80 |
| Listen before recovery, and read nothing until it ends (chosen) | 1.53, 1.54, 1.60 | 0.05, 0.04, 0.05 |

Only a single server listens early: a client of a cluster is better off with a refused connection. A shorter
backoff was not tried, because thousands of clients would pay for it in every outage. The rest is JVM start
(about 4,800 classes). An ahead-of-time cache took 2.4 to 2.7 s down to 1.3 to 1.6 s on a slower VM. It
needs a training run for each build and JDK, so it is left to the operator. A sole voter's election takes 50 ms.

## Summaries without a sort

The client now builds its bitmap of cached OIDs with a radix pass, and decodes parts from a buffer instead of a
stream, with the server's `OidSet`. The third, warm return of 2 million entries went from 0.74 to 0.66, 0.28
and 0.25 s in later runs, and the slowest of 100 at once from 21.7 to 8.5 s. The first return stays at 1.0 to
1.7 s. Moving the scan off the event loop was not built: the returning client serves nothing meanwhile, and
a JVM with several clients has `dedicatedThread`.

## A mass return delayed everyone

With 400 returning, the other clients' edit p99 was 4.9 s. The first guess was the server, whose cursors wrote
until the socket was full. Pacing them changed nothing (4.5 s). A profile showed why: the harness opened the
caches on virtual threads, which took every carrier from the measured transactions. With that fixed, the
server's part appeared:

| 400 clients, three runs, two VMs | Others' edit p99 while caches open, ms | Afterwards, ms | Until all serve, s |
|---|---|---|---|
| Unpaced | 3,150; 3,373; 2,175 | 135; 474; 153 | 12.2, 12.4, 13.6 |
| One batch a turn, then an equal pause (chosen) | 306; 425; 637 | 30; 486; 122 | 14.2, 16.3, 13.3 |

Pacing costs the returning clients up to 4 s. The remaining delay is unexplained. A quarter of the load did not
lower it (332 and 313 ms), and the returning clients use the same eight cores. The next step is to run them on
another machine.

## A stall of a million commits

A stall of 100,000 commits fits in the socket buffers and so tests little. A million showed two faults.

- Each stalled client held 2.5 MiB of direct memory. The write queue is bounded at 256 KiB, but that counts
  bytes, and each small batch kept a 16 KiB buffer. Buffers that join a queue are now copied to their size.
- A client that reads at a trickle kept pinging with its old watermark as its oldest snapshot, which held the
  horizon back. This was found by reading. Without a lease it now pins only its open snapshots.

The others' p99 rose by 42% and 61% in two early runs, and by -30% to 14% afterwards (5% to 46% with 64 slow
clients, which held 0.1 to 0.3 MiB each). The harness had forced a
full collection, which shrinks the heap, before the stall but not before the normal period. That, the heap size and
the pin changed together, so the cause is not isolated.

## Rebalancing

After a rolling restart, the last server had 0 to 3 of 400 clients, for good.

| Option | Verdict |
|---|---|
| Servers exchange client counts and send some away | Not built: needs a new message, a damping rule, and knowledge of which addresses a client can reach |
| Reconnect at random now and then | Not built: interrupts a balanced fleet forever, and a dead server costs a timeout |
| Each client ranks the servers at random, and probes a better one (chosen) | No protocol change, and no work once balanced. The original distribution returned exactly within two intervals in four runs |

It balances counts only statistically (121 to 156 of 400), and ignores load. A client that never has an idle
moment stays where it is. The simulation ran 150,000 seeds with 126,601 answered probes and no violation.

## Before and after the last speed changes

Two figures of the final code looked worse, so ed9f419 and d914049 ran alternately on one 8-core VM.

| | ed9f419 | d914049 |
|---|---|---|
| `restart-storm --server-count 1 --cache-entries 20000`, until all serve | 1.63, 1.66, 1.83 s | 2.39, 2.30, 2.51 s |
| The same, first to last client | 0.05, 0.05, 0.06 s | 0.53, 0.55, 0.51 s |
| `slow-client --scale 3 --server-count 1`, median ratio of each run | 1.00, 0.90 | 1.71, 1.13, 1.02 |

The restart is a regression, within its targets. Commit 73922b7 still had 0.03 to 0.10 s, with 200 clients on another
VM. The difference equals the ping interval, which suggests that some clients wait for their second ping; the cause
was not isolated. The slow client's ratio missed its target in two runs of three, but the p99 of the normal periods
itself varied from 5 to 24 ms, so these runs neither show nor exclude a regression.

The restart with 400 clients of 2 million entries needs 45 GB and was not repeated. Before those changes it took 2.34,
2.50 and 2.86 s on 32 cores.

## Remeasured at 4f127bd

Every scenario ran again after the changes of [overload.md](overload.md), on other machines than at bd2dea6. No run
aborted or had a violation. These figures became worse:

| | bd2dea6 | 4f127bd |
|---|---|---|
| First single return, 2 million entries | 0.96, 1.88, 2.33 s | 1.86, 2.18, 2.47 s, with 1 to 5% steal |
| 100 such clients at once, pinned | 36 s | 49 s |
| `rolling-restart`, edit p99 before the restarts | 8 to 16 ms | 20, 21 and 91 ms |
| `slow-client --scale 2`, median ratio | 0.68 | 1.28, 0.88, 0.99 |
| 64 slow clients for 700,000 commits, ratio of the one round | 0.99 | 1.34 |

`slow-client --scale 2` was planned once. That run missed its target on a machine with 15% steal, so two more were
added, and all three are published.

The rolling restart suggested that the new default of four event loops hurts three servers that share 8 cores.
`bench --objects 200000 --size-factor 0.02 --duration 20`, seeds 1 to 3, alternately; edit p99 in ms, with the steal in percent:

| `network.event_loops` | Machine A | Machine B |
|---|---|---|
| 2 | 78 (2.5), 72 (2.5), 123 (5.5) | 17 (0.4), 47 (5.6), 24 (2.3) |
| 4 | 121 (2.8), 159 (3.7), 118 (2.8) | 61 (3.9), 41 (4.2), 76 (5.1) |

Four loops were slower in four pairs of six, but in every pair the run with more steal was the slower one. At similar steal,
machine A suggests a cost of about half. The default assumes a machine for each server; servers that share one are
probably better off with fewer loops. The other differences were not isolated.
