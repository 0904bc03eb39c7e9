# Overload control

## The problem

Bug 982 is two collapses.

- **On separate machines** ([time-table.md](time-table.md)), commits peaked at 3,550 a second and fell to 328 at 9x. The standbys were declared degraded and sent their clients to the primary,
  the primary changed four times without a fault, and the clients stayed unbalanced.
- **On one machine**, 60 s at 12x left 57% of the peak, and the backlog took 8.6 s to drain. Nothing bounded the running transactions, so the holder of a lock waited behind thousands.
  A prototype's fixed limit of 512 stopped the decay at 68%. A fair semaphore of 256 with a timeout of 100 ms was worse than no limit: 4,800 commits a second instead of 11,700.

Both reproduce on six CPUs with [`experiments/overload`](../experiments/overload/README.md): three servers of 1 GB, 100,000 objects and 80 or 90 clients. The host was shared, with a load
average of 30 to 100 on 32 cores, and the capacity of those CPUs varied twofold between runs. **Each row below is one run**, so it shows collapses and no finer differences.

## Health checks

| Rule | What overload did to it | Now |
|---|---|---|
| A follower that is late while a majority is not is degraded | The commit index follows the faster follower, so behind a saturated link the slower one is always late. The reference only had to stay below the same threshold, and was timed only with under 16 KiB in flight, which never happens under load | All messages are timed. A late link does not count while every majority has one that is 160 ms late, and at least a quarter as late |
| A leader with late links hands over on trial | Filling the clients' caches was enough | Unchanged. An exception for a leader that sends 2 MiB a second [covered real faults](bugs/bug-1261-overload-rules-keep-slow-servers.md) |
| A leader with an overdue entry hands over at once | No limit on suspects applied, so the role rotated: 16 times in 20 s in the test | It skips the voters that were degraded during this lag, unless apply has stopped or lags by a lease |
| A client returns to its preferred server once a minute | 63, 16 and 11 clients after an overload, and 50, 23 and 17 half a minute later | Every 4 s, doubled with each recent departure |
| A server whose round trip is long twice ranks as far | Found on the way (bug 1130): measured during a cache fill, two servers looked far, and the third got 72 of 90 clients for a minute | Far servers are measured again after 2, 3, 4.5 s and so on |

Rejected by reasoning:

- **The client compares the other server's welcome with its own pongs.** All clients probe at once, before the target has their load, and a welcome is slow right after a handover, when they should move.
- **A primary with a saturated link sends its own clients away.** The standbys' links then delay their acknowledgments and forwarded commits just as much.

The handover for "its disk is too slow" in the time table is unchanged. Its rule needs three slow writes in three of five checks, so that disk was slow for over a second, while another was not.

## Refusing in the client

This section and the measurements after it describe the first design, which [broke a promise](bugs/bug-1260-overloaded-client-refuses-reads.md). Its detection of overload remains. A constant number of threads, a burst and an outage all make long queues, and none may be refused. What distinguishes
overload is a queue that keeps growing while it is served.

| Try | Result |
|---|---|
| Watch only the callers that wait for loads | No gain under a shortage of CPUs: 144 to 950 commits a second of a peak of 1,700, and 28 s to drain. Most of the backlog was virtual threads that had not started, which the client never sees. Hence the second queue, from `VirtualThreadSchedulerMXBean` |
| Both queues | 2,200 to 2,700 of a peak of 3,044, and 1.0 s to drain |
| A target of 3 ms instead of 10 | 2,100 to 2,800, with half the latency. It is 5 |
| Spare the kind with little *completed* work | Behind a saturated link no read completed, so readers were spared and their backlog grew without bound. The share is now of the offered work |
| Count only waits for loads, with maxima 10% apart | The link's queue ended the leases, callers waited in `begin` instead, and the limit started after 40 s or never: 66 to 345 commits a second, and 36 s to drain |
| Count waits for a lease too; maxima 3% apart, with a count that decays | Bounded, at 150 to 470. Half of the clients never started their limit, and kept the link's queue full |
| Maxima 5% apart, no decay, from 16 callers instead of 32 | Chosen |

Reading the code found three more faults before they were run. Maxima of a slowly rising, healthy load added up, so that one later stall started the limit. The limit outlasted an idle period. And jobs'
read-only transactions could be refused. The last led to the rule that only a thread's first read or miss is refused.

That rule was thought to exempt every pool, and [did not](bugs/bug-1190-fixed-pool-is-refused.md). A model's test also got honest reads refused beside a [stalled log](bugs/bug-1191-outage-starts-overload-limit.md)
and in a [burst](bugs/bug-1194-burst-is-refused.md).

Waits for commits are not counted. The primary sheds those itself, and a slow disk must not get reads refused.

### Few clients

The primary sheds the waiters for a lock only while 8 clients wait. With four JVMs of one client each, at 4x with a peak of 2,960 commits a second, the two queues above were not enough:

| Code | Commits a second after the first 16 s | Edits of the largest client, mean ms | Drained after |
|---|---|---|---|
| Two queues, and a spool that shed by [mistake](bugs/bug-1131-uploads-count-as-clients.md) | 1,900 to 2,850 | 55 to 900 | 2.5 s |
| Two queues | 1,820 to 2,250 | 370 to 4,700 | 8.2 s |
| A third queue for reservations, with a target of 5 ms | 1,950 to 2,840 | 24 to 29, from 20 s on | 0.4 s |

That target also refused half of the publishes at 2x, once the compilers' warm-up had started the limit, although the cluster could serve them all. So it is 200 ms, and a limit that refuses at most 5% ends. With both, a busier host gave 2,070 to 2,580 commits a second, and 0.5 s to drain.
A limit on all writers by their waits for commits was rejected: the few contended transactions would fill it, and get the unrelated ones refused.

## Measurements

`bench overload --objects 100000 --size-factor 1 --clients 100 --scale 0.3 --warm-up 20 --period 8 --score 1.5`, so 4.5x for 60 s. The checker found no violation.

| Code | Peak, commits a second | Commits; loads, of the peak | Commits a second, each 5 s | Drained after |
|---|---|---|---|---|
| 3051bf21, two queues | 3,312 | 92%; 92% | 3,275, 2,322, 2,663, then 2,759 to 3,375 | 1.1 s |
| c92ded15 | 3,284 | 21%; 35% | 2,347, then 286 to 726 | 20.4 s |
| 71a1b0fd | 2,673 | 98%; 94% | From 2,044 to 2,937 | 1.1 s |
| c92ded15 | 3,352 | 22%; 37% | 2,628, then 267 to 878 | 12.9 s |
| 71a1b0fd | 2,960 | 104%; 100% | 3,105, 2,400, 2,298, then 2,954 to 3,391 | 1.1 s |

The rows ran in this order. Other work on the host lowered two of the new peaks; of the best peak, those runs kept 78 and 92%. While only writes were offered at 4.5x, no render failed,
but their p99 was 246 ms, in the same JVM.

[`LongQueues`](../experiments/overload/README.md) makes long queues that are no overload, with one client. Nothing failed in a burst of 200,000 readers that took 10 s, with 30,000 at a time,
with bodies that block for 6 s, with 5,000 writers of one counter, or when all servers were killed and restarted under 3,300 arrivals a second.

Links of 200 Mbit/s, with a queue of 1 s. The peak is at 0.4x, with 420 to 540 commits and 1,250 renders a second. The overload is 0.9x, for 40 s in the first two rows and 60 s in the others. The new code also has other changes of this release.

| Code | Commits a second | Renders a second, at the end | Most clients on one server | Handovers; degraded | Drained after |
|---|---|---|---|---|---|
| c92ded15 | 76 to 634 | 900 | 90 of 90, and over 75 for 50 s | 1; 4 | 33 s |
| Health checks only | 121 to 453 | 1,170 | 90 for one sample, then 45 | 0; 0 | 31 s |
| With two queues | 297 to 536 | 2,030 | 55 | 0; 0 | 7.3 s |
| 71a1b0fd | 273 to 573, with a mean of 404 | 1,320 | 61 | 0; 1 | 7.2 s |

## Delaying instead of refusing

[Operations](../docs/operations.md#overloaded-clients) has the rules. No read may be refused, and a transaction is known to be a writer of normal priority only at its vote.

| Option | Result |
|---|---|
| Refuse at the vote | Not built. The reads and the body are spent by then, and under an overload of reads no writer would pass |
| Every waiter checks the queue once a second | That is 45,000 wake-ups a second, and the queue for the CPUs often had 2,000 threads. Now the ends of transactions admit them, and one thread polls |
| Admit all waiters when the queue has not fallen for a second | At the onset that admitted 37,000 at once. Now it takes an outage; otherwise the admissions double |
| Writers wait at their first miss | Their snapshots would be seconds old. They wait before the snapshot. The runs with either rule could not be told apart |
| **Wait in arrival order, at the same limits** | Chosen |

The command above with `--duration 40` or 35, one run each, on six CPUs of a host with a load average of 60 to 70. The generator starts no transaction while 50,000 run.

| Code | Peak, commits a second | Commits a second in the last 20 s | Render p99 then | Refused reads | Drained after |
|---|---|---|---|---|---|
| Release 0.4 | 2,716 | 290 to 980 | 13 to 20 s | None | 6.8 s |
| Refusing (bc565ad8) | 3,140 | 3,560 to 4,700 | 0.3 s | The excess | 1.1 s |
| Delaying | 2,324 | 2,470 to 2,980 | 5 to 8 s | None | 9.4 s |

**So on six CPUs the goodput still does not decay, but the gain in latency and in recovery is lost.** A backlog that may not be refused must be served: 50,000 transactions take 5 s at 10,000 a second.

**On 32 cores there is no gain,** as there was [none with refusals](speed-0.5.md#later-runs-of-5830aade). One run each of
`bench overload --objects 300000 --size-factor 1 --warm-up 8 --period 4 --duration 40 --score 4 --phases all`, without steal time:

| Code | Peak, commits a second | Commits, of the peak | Commits a second, each 5 s | Longest commit | Drained after |
|---|---|---|---|---|---|
| a84e61f2, delaying | 8,526 | 49% | 9,769, 3,734, 6,269, 6,024, 3,553, 1,934, 1,183 | 4.3 s | 13.7 s |
| c92ded15 | 8,856 | 53% | 10,481, 7,939, 5,195, 4,974, 3,483, 1,755, 839 | 1.4 s | 10.3 s |

The limiters were not traced there. The generator's 50,000 transactions may be reached before a limit starts, and 12x also exceeds what the reservations on 300,000 objects can serve.

## What stands in the way

- **Replication has no priority on the primary's link.** Its two connections share it equally with the clients'. In the 3 s before the limit starts, a long queue in the link stalls the standbys' leases,
  and their clients move. Afterwards, clients whose own backlog is small or constant keep a queue there, so edits took 1 to 4 s, and one standby had almost no clients until the overload ended. Pacing the primary's replies by the delay of its log messages would address both.
- A new thread for each request, bounded by a semaphore, can be delayed if the callers join one queue gradually. Until they all wait, that looks like overload (by reasoning; not run).
- The first 3 s of an overload build a backlog, and goodput dips for about 5 s while it drains.
- Beside four batch jobs, with 256 MiB of heap and 0.3x on six CPUs, 0.66% of the fleet's transactions failed (bug 984). All were updates of the hot node, which the primary shed.
  Probably the jobs lengthen each of its serial commits until 50 a second no longer fit.
- The waiters have no bound but the application's own.
