# Independent check of the promises

## Problem

`torture`, the benchmark and the simulation were written with the product, and could share its wrong
assumptions. This check was written from the product's requirements, the README and `docs/`, by
a model that had written none of the product and had not read those checkers. It uses only the public
client API. The code is `dev.tidemark.benchmark.promises`, and `docs/torture.md` lists its steps.

Runs 1 to 9 had only its own 32 clients. Runs 10 to 17 add the publisher's 400 clients
[at peak load](#at-peak-load). Runs 18 to 27 followed the [changes to the log and the backup](#after-the-changes-to-the-log-and-the-backup).
Runs 28 to 33 ran [on the final code](#on-the-final-code), and record a full disk. The last section checks [release 0.4.0](#before-release-040).

## Method

This describes runs 1 to 9. Four client processes with 8 clients each, and 7 threads a client, run without think time. They move
balances within 4,096 groups of 6 objects, so every snapshot of a group must add up to 0. A quarter of
the choices are log-uniform, which makes a few groups contended. The 8 MiB disk caches evict.

- Writers use `commit`, `vote` with `finish` or `abort`, and `run`. Some are serializable, call
  `checkCurrent`, write an unread object, create, delete, or write 100 objects.
- Readers use every kind of `begin`. One thread of each client keeps a transaction open for 10 s.
- A quarter of the clients know one server only, and so stay behind its faults. A quarter have a
  `commitTimeout` of 250 ms, and so get unknown outcomes.
- Every attempt, commit ID, outcome, read and exception is written to a file before the next call.
  All clients run on one machine, so the real-time rules use one clock and no tolerance.
- Afterwards, a new process resolves the commit IDs that killed clients left, records the change log,
  and reads every object from each server and through a warm cache. The backup is restored to three
  TIDs, and each result is read through a cache of the old history.

Every run had TLS on and `backup --follow` running. Each server, client process and the backup got a
`SIGKILL`, `SIGTERM` or a pause of 1 to 7 s about once a minute. One voter's data directory was
rolled back (runs 2, 3 and 7) or emptied (runs 5 and 8) after some of its restarts. `history.retention` was 2 or 3 minutes, so that
reclamation ran.

| Layout | Hardware | Further faults |
|---|---|---|
| One machine | An 8-core VM | All servers paused for 5 s and then killed, once a minute |
| Separate machines | Three voters and a read replica on 4-core VMs, clients and backup on an 8-core VM; round trips of about 3 ms | Power loss, which drops unsynced writes, with the rejoin marker deleted: the primary, all voters at once, the clients' machine. Single machines cut off. A disk capped at 150 to 200 operations a second |

## The promises

| Promise | Source | Rule or check |
|---|---|---|
| A saved commit survives crashes, power loss, and a lost or rolled-back minority | Requirements, P1 | `P1`: each server's final state equals the acknowledged history |
| One snapshot at one TID, also across reconnections and reopened caches | Requirements, P2 | `P2`: bytes, start TID and end TID of every read; balances add up |
| A snapshot includes own commits and received invalidations; `beginAtLeast` | Requirements, P3 | `P3` |
| The later writer gets a conflict | Requirements, P4 | `P4`: no commit between a writer's snapshot and its TID wrote its objects |
| A conflict follows the winner's invalidation | I6 | `P4`: each conflict names an object that changed at or below the watermark |
| A disconnected client refuses reads, hits and open transactions included | Requirements, P5 | `P5`: no read later than 3 s into an outage, or with a watermark 3 s old |
| A snapshot lags by at most the lease; `beginLatest` not at all | P6 | `P6` |
| The true outcome is learned, by another process too; no commit applies twice; other exceptions saved nothing | P7, `client.md` | `P7`: all answers for an attempt agree. The change log holds exactly the saved commits |
| TIDs are unique and increase in commit order | Requirements | `TIDS_INCREASE` |
| Invalidations arrive complete and in order; `changesSince` | Requirements, `client.md` | `INVALIDATIONS_MATCH_COMMITS` |
| `checkCurrent` and `SERIALIZABLE` prevent write skew | `consistency.md` | `CHECKED_OBJECTS_UNCHANGED` |
| An OID is never issued twice | `consistency.md` | `OIDS_ARE_NEW` |
| `beginAt` is exact; an open snapshot is retained | `client.md` | `BEGIN_AT_IS_EXACT`; `SnapshotTooOldException` is a violation |
| A returning or crashed client keeps its cache; no cache fault | Requirements, `cache.md` | `CACHE_IS_KEPT` |
| A read replica has a voter's promises | `operations.md` | All rules, on its clients |
| A wall clock jump on a server changes nothing | `operations.md` | All rules, with every voter 2 days back and then 2 days ahead (run 2) |
| Promotion and transfer of the primary are safe under load | `operations.md` | All rules (run 5) |
| A backup holds every earlier commit, resumes, and restores exactly to a TID; old caches are discarded | `backup.md` | `RESTORE_IS_EXACT` |
| An export is one snapshot, and an import keeps its OIDs | `backup.md` | `RESTORE_IS_EXACT` on an import of an export made under faults (from run 4) |
| The replicas agree | `backup.md` | `tidemark verify` after each run |
| Roles and mutual TLS are enforced | `security.md` | A write with `read`, a backup with `write` and a status without a certificate are refused (from run 4) |
| Memory and descriptors are flat; disk follows live data | `storage.md` | [Soak](#soak) |

Not checked here:

- The required object count and cache size, and the three load scenarios (`docs/scenarios.md`).
  Above 2x this checker ran only on one saturated machine.
- That a disconnected client refuses to commit. It has no connection to commit on, and P7 covers
  what it reports.
- Five voters, `member remove`, `replace`, `drain`, `recover` and `trust-disk`, the rollback of a
  single server, and damaged records or caches. `torture` and the tests have those.
- Outcomes after 24 hours, catch-up by summary, a cache older than 30 days, clients that run through
  a restore, `restore --to TIME`, and the suspend of a client.
- The typed layer, the agent and ZODB, size limits, certificate renewal, metrics and configuration.
- At peak load: import, the refusal of wrong roles, and a kill or power loss of the 400 clients. They
  are only paused and cut off, because the benchmark buffers its record.

## Can it fail?

`PromiseCheckerTest` plants at least one violation of each rule, and requires exactly that rule to
report it. A build was also run on the separate machines with two faults planted in the product:

- With the lease check removed, the checker reported 3,134 violations of P5 and 998 of P6.
- With the log's writes not synced, the cluster elected no primary after a power loss of all voters,
  while the real build did each time. So the power loss does drop unsynced writes. It did not show a
  P1 violation, because the final reads need a primary.

Five more faults were planted in the product, one at a time, and run with
`bin/check-promises --scale 0.5 --duration 90 --objects 100000`. Each run exited with 8.

| Planted fault | The benchmark's checker | This checker |
|---|---|---|
| A load reply ignores the invalidations noted on it (I3) | Nothing | 16 wrong reads, 1 cache fault |
| The lease never expires | Nothing | 102 violations of P5, 246 of P6 |
| The primary overlooks 1% of the conflicts | 69 lost updates | 22 lost updates, 6 write skews |
| The client skips 1 invalidated OID in 10,000 | 287 stale reads, 2 torn snapshots | 10 wrong reads, 4 cache faults |
| The backup drops 1 commit in 1,000 | Nothing | 32 wrong objects; the exports differ |

Three of the five escape the benchmark's checker, so both checkers are needed.

## Results

No run had a violation of any rule, and `verify` found no problem. No run was repeated or discarded.
Each had 2.5 to 9 minutes of load.

| Run | Commit | Layout | Saved commits | Reads checked | Conflicts | Unknown outcomes | Warm caches reopened | Crossed replies |
|---|---|---|---|---|---|---|---|---|
| 1 | `7609de1` | One machine, 3 servers | 31,265 | 1,469,542 | 5,371 | 85 | 40 | 0 |
| 2 | `7609de1` | Separate | 286,943 | 11,470,582 | 47,991 | 144 | 175 | 69 |
| 3 | `d2a46ef` | One machine, 3 servers | 133,663 | 4,161,444 | 6,046 | 341 | 111 | 9 |
| 4 | `63040fe` | One machine, 1 server | 186,715 | 5,324,500 | 8,507 | 56 | 96 | 7 |
| 5 | `9e538bf` | Separate | 390,598 | 11,017,596 | 18,240 | 430 | 144 | 412 |
| 6 | `5a440e9` | One machine, 3 servers | 139,767 | 4,366,249 | 6,786 | 349 | 72 | 17 |
| 7 | `5a440e9` | Separate | 321,702 | 9,087,346 | 14,276 | 161 | 174 | 226 |
| 8 | `33304c5` | One machine, 3 servers | 153,628 | 4,736,343 | 7,361 | 341 | 88 | 16 |
| 9 | `33304c5` | Separate | 274,752 | 7,764,139 | 12,369 | 238 | 80 | 130 |

Conflicts exclude those that `run` retried. In run 7 no machine was cut off, and the power loss meant
for the primary hit a server that had been paused 2 s earlier. Runs 8 and 9 add objects of up to
160 KB, which clients cache compressed.

## At peak load

Both workloads used the root object, and this checker took any commit that it had not made for a
violation. The options were:

| Option | Decision |
|---|---|
| Run 400 clients of this checker's own workload | No. It writes a JSON line for each call, and its 32 clients already take two cores. It is also not the `vandel` load |
| Use `torture --workload vandel` | No. It has no TLS, passes every byte through proxies, and allows 1,000 transactions at a time |
| Run `bench --servers` and this checker in one database | Chosen. The first OID moved from the root into the record, and `bench` got `--certificates` |

A foreign commit must now avoid the recorded objects, and every listener and the change log must
report it alike. The restored `vandel` objects are checked by comparing an export with the cluster's,
whose content the benchmark's read-back has judged. The recorders pause 100 to 150 ms between
transactions, and still add about 300 to 400 commits a second.

| Run | Commit | Layout | Scale | Loads and commits of the 400 | Commits of the 32 | Crossed replies | Violations |
|---|---|---|---|---|---|---|---|
| 10 | `f73e75d` | One machine | 1x | 24 million, 279,945 | 97,283 | 1 | 0 |
| 11 | `f73e75d` | Separate | 2x | 81 million, 955,831 | 63,780 | 0 | 0 |
| 12 | `6937245` | One machine | 0.8x | 25 million, 289,694 | 102,438 | 66 | 0 |
| 13 | `c052e94` | Separate | 2x | 81 million, 945,887 | 221,607 | 25 | 0 |
| 14 | `e7a8524` | One machine | 1x | 28 million, 312,570 | 92,978 | 94 | 0 |
| 15 | `d914049` | One machine | 1x | 43 million, 495,028 | 130,248 | 115 | 0 |
| 16 | `d914049` | One machine | 1x | 44 million, 487,645 | 125,594 | 148 | 0 |
| 17 | `d914049` | Separate | 2x | 86 million, 1,006,437 | 318,266 | 25 | 0 |

Each scale is at or beyond what its machines
sustain: about 95% of the offered loads and commits complete, and most re-indexes time out.

What went wrong on the way:

- **The central race was hardly exercised.** Runs 10 and 11 had one crossed reply between them, at
  full load. The guess that a saturated CPU would widen the window was wrong: an event loop reads a
  resident object and sends it in one step. One account in the most contended group is now above
  64 KiB, which a server always reads on another thread. That gave the I3 detection above.
- **Run 10 failed on the script's own comparison**, because an export's file names contain its TID.
  The contents were equal, and the last step was run separately on the same record.
- **In run 11 most faults missed the primary.** The commands that moved the role ran on the recorders'
  saturated machine and took 20 s. From run 13 they ran on an idle one, and the servers' logs confirm
  each target.
- **The first load of run 17 was stopped unchecked**, before any fault, because the faults could not
  be scheduled in time. The recorders and the backup ran on.
- **A starved backup loses its exact TIDs.** On one machine it lagged by up to 243 s. Killed with a lag
  above `history.retention` (60 s), it writes an increment with only two ends, as documented. Run 16
  therefore restored to that increment's end instead of the middle.

## Findings

| Finding | Action |
|---|---|
| `import` with a `read` certificate exited with 1, not the documented 7, because the client dropped the server's code. Full disks and damaged records took the same path | `RefusedException` keeps the code; regression test in `DataCommandsTest` |
| A deleted object can never be written again, and no page said so. The first workload assumed that it could | Documented |
| `history.retention` silently drops to 10 s on a nearly full disk, which also affects backups | Documented |
| "A wall clock jump: nothing" was too strong. A clock outside the certificates' validity refuses new connections. After a primary's clock was ahead, TIDs stay ahead, so `restore --to TIME` chooses an earlier state than meant | Documented at first, and [fixed later](backup.md#restoring-to-a-time) |
| With every group choice log-uniform, one retry of `run` in ten waited more than 2 s for its reservation, and the load stayed at 550 commits a second | No promise is broken. From run 3, three choices in four are uniform |

A load reply crosses an invalidation only if the server reads it off its event loop, and never did in
run 1. Runs 2 to 9 evict the servers' segments from the page cache three times a second. The count stays
small, so `bench hot-node` and the simulation remain the main evidence for that race.

A review of the hot-path commits `d969f7a` to `d914049` against I1 to I6 found no safety fault. It
found that spare segment files were deleted slowly even on a nearly full disk, and that a fan-out in
slices of 4 clients delays large fleets: with 4,000 clients the visibility p99 of 5 s periods rose from
33 to 44 ms to 48 to 74 ms, in one run each on different machines. `28c8c93` addresses both.

## After the changes to the log and the backup

Commits `be8ad38` to `248186b` added the disk fence, sector stamps, epochs within a term, per-object reservation
queues and the backup's sequential scan. A model that wrote none of them read each one and repeated the check.
[The figures of 0.4](earlier-figures.md#faults) have the faults and the times.

| Run | Commit | Layout | Scale | Loads and commits of the 400 | Commits of the 32 | Crossed replies | Result |
|---|---|---|---|---|---|---|---|
| 18 | `667874a` | Separate | 2x | 117 million, 1,437,638 | 329,630 | | Exit 8, see below |
| 19 | `9d68605` | Separate, one server | 2x | 35 million, 400,392 | 41,193 | 20 | Held |
| 20 | `bd2dea6` | Separate | 2x | 123 million, 1,487,089 | 295,965 | 43 | Held |
| 21 | `bd2dea6` | Separate, one server | 1x | 29 million, 337,553 | 53,202 | 23 | Held |
| 22 | `bd2dea6` | One machine | 1x | 42 million, 507,068 | 139,542 | 90 | Held |
| 23 | `bd2dea6` | One machine | 1x | 42 million, 503,644 | 144,316 | 83 | Held |
| 24 | `bd2dea6` | One machine, 32 cores | 5x | 87 million, 882,174 | 81,141 | | Held |
| 25 | `248186b` | Separate | 2x | 44 million, 523,125 | 72,227 | 7 | Held |
| 26 | `248186b` | One machine | 1x | 43 million, 511,743 | 147,143 | 103 | Held |
| 27 | `248186b` | One machine, 32 cores | 5x | 106 million, 1,106,736 | 88,081 | | Held |

- **Run 18 filled the primary's disk,** a fault that this checker did not know. It reported the 4,088 `DISK_FULL`
  refusals of those 6 s as unexpected exceptions, and every other rule held. Run 20 filled the disk after the recorders
  had ended. That changed the test to get a pass, and [was undone](#the-full-disk).
- **The single server** lost power twelve times in runs 19 and 21, once during its start, and twice with its marker kept.
  It never refused its log. The machines' power loss keeps direct writes and tears no block, so torn records are
  covered only by `LastRecordTest`.
- **The backup's lag** passed 280 s in run 18, before the sequential scan, and was about 1 s between the faults of run 20.
  In run 21 repeated outages put it more than `history.retention` behind, and it wrote one increment with only two ends.
- **The largest commits** restore byte for byte, from exact and inexact increments: one of a million objects, and one with
  two objects of 64 MiB.
- **`torture --voters 1` failed** in two of three runs at `667874a`, because the marker refused a restored snapshot.
  `74980ab` fixed that ([torn-writes.md](torn-writes.md)), and all later runs passed.
- **The reading missed two faults** of the fence, which an upgrade test and the model then found
  ([rejoin.md](rejoin.md)). It found none itself.

### Clients return slowly after a full outage

Earlier runs measured only the time until the first commit. Probe clients now show the last one: it waits about twice
as long with three servers, and three to four times as long with a nearly saturated single one.

| Guess | Test | Result |
|---|---|---|
| TLS handshakes queue beyond the clients' timeout, and are repeated | 450 and 1,200 idle clients, all servers killed | Wrong by itself: all served within 1 and 2.5 s of the first. A longer timeout after a failed round was therefore not tried |
| Handshakes wait behind the fan-out | Run 20, with `1deba8f`, against run 18 | 19 s against 20 s |
| The single server's one event loop is the limit | Three loops | 16 to 21 s against 22 to 26 s |

What remains is the backlog of up to 50,000 transactions that the first clients bring to a server whose code is not yet
compiled. That guess missed the main cause, which [overload.md](overload.md) found later.

### Two replaced tests

| Test | Comparison with its predecessor |
|---|---|
| `SlowLeaderTest` | Weaker in two ways: it always blocked a follower too, and it compared only the number of applied values. `30e0cf9` restores both |
| `CacheEvictionTest` | As strict: the same assertions on 200 seeds instead of a random one, after a fix of the eviction. Its commit message says 2,000 |

### As a new user

At `bd2dea6`, from the README and `docs/`: three machines with TLS, the README's program, `member add` and `replace`, and
a restore. All worked as written. The jars were copied without the archive, and no systemd unit was used.

- The removed server's disk starts, shows as `removed` and serves nobody.
- A server rejoined on an empty disk and committed with one other. Its old disk and marker then started beside the
  third, which lacked that commit. The old disk was fenced, and the two elected nobody until the other returned.
- A server logs a backup's copy as that of a member with a random ID, such as `Member -484083159`. This was left.

## On the final code

### The full disk

| Option | Decision |
|---|---|
| Keep the fault outside the record, as in run 20 | No. Nothing then checks that a refused commit stays unsaved |
| Add `RefusedException` to the expected exceptions | No. A server that refused at any time, or refused reads, would pass |
| Declare the period, and hold the server to `operations.md` | Chosen. `docs/torture.md` has the rules |

Without `--full-disk` the checker rejects what it did before. A second model, which wrote none of the change, read it
and found two gaps in the first version: commits could resume arbitrarily late, so a hung primary would pass once the
next fault replaced it, and nothing required reads to continue. Both are rules now, and `PromiseCheckerTest` plants a
violation of each.

`bin/check-promises` cannot fill a disk that its servers share with the record, and a file system of their own needs root.
It links the primary's next checkpoint to `/dev/full` instead, which covers a write that gets ENOSPC. On separate machines
`fallocate` takes the real disk. There the primary of run 28 released its reserve in time, so no write had to wait.

### Probe clients

The probes of the earlier fault tables were never committed. `ProbeClients` was written again from their description, so
old and new times do not compare exactly. The new probes have their own machine, and return to a restarted server within
about 10 s, so that each fault hits a server that has some.

### Results

All ran once, at `4f127bd`; run 34 followed the later change of one message of `member recover`. Two shorter rehearsals at `355a2d4`, one in each layout, had no violation either.

| Run | Layout | Scale | Loads and commits of the 400 | Commits of the 32 | Their refused commits | Crossed replies | Result |
|---|---|---|---|---|---|---|---|
| 28 | Separate, every fault | 2x | 130 million, 1,558,644 | 277,073 | 3,766 | 22 | Held |
| 29 | Separate, power losses | 2x | 84 million, 1,013,403 | 192,807 | | 27 | Held |
| 30 | Separate, one server | 1x | 47 million, 554,919 | 71,315 | | 84 | Held |
| 31 | One machine | 1x | 42 million, 503,797 | 160,531 | 4,769 | 73 | Held |
| 32 | One machine | 1x | 42 million, 486,434 | 141,985 | 4,453 | 104 | Held |
| 33 | One machine, 32 cores | 5x | 130 million, 1,500,734 | 131,309 | 5,312 | 18 | Held |
| 34 | One machine, 32 cores | 5x | 129 million, 1,527,402 | 137,128 | 4,773 | 13 | Held |

The servers' logs confirm that each fault of runs 28 to 30 hit a server in the intended role. The three second losses of run 30
came 1.5 to 2.5 s after the process had started, before its first log line, so they may have preceded its recovery of the log.
In that run the backup was on the disk that lost power.

| Seconds | `bd2dea6` or `248186b` | `4f127bd` |
|---|---|---|
| Longest call, two or all 8-core servers lose power | 14 to 19 | 8.9 to 13 |
| Longest call, the single server loses power | 22 to 42 | 10 to 12 |
| Commit gap, the single server loses power | 5.1 to 6.9 | **7.4 to 8.0** |
| Commit gap, a 4-core primary is killed | 0.51 | **0.79** |
| Commit gap, a 4-core primary loses power | 0.52 | **1.1** |
| Commit gap, `transfer-primary` | 0.12 | **0.10 to 0.30** |
| Commit gap, an 8-core primary is killed at 3x | 0.40 to 0.59 | **0.47 to 0.85** |

**Bold** is worse. The machines and probes differed and the commits were not run alternately, so the cause is unknown. After
that power loss a new primary led within 0.6 s, and the second checker's clients had a gap of 0.69 s. The new primary had been
restarted 27 s earlier. The 8-core primary's power loss in run 29 gave 0.81 s.

Outages still cost the open-loop load many transactions: 171,410 failed in run 28 (2.9%), 192,674 in run 29 and 48,715 in
run 30. In the first two, most were never started, because the benchmark's limit of running transactions was reached.

## Soak

45 minutes, not a full hour, at commit `0f2d7d9`, with three servers (`-Xmx2g`) and 400 clients on one
8-core VM. The objects are a quarter of their size, so that the run fits the disk:

```sh
tidemark bench --objects 400000 --size-factor 0.25 --scale 1 --duration 2700 --server-jvm-option=-Xmx2g
```

It sustained 79,736 loads and 1,200 commits a second without a failed transaction. The benchmark's
checker found no violation in 228 million loads and 3.3 million commits. The machine was overloaded,
and exceeded the limits of render p99 (25 ms) and edit p99 (22 ms). Samples were taken every 30 s:

| Server 0, at minute | 6 | 15 | 25 | 35 | 44 |
|---|---|---|---|---|---|
| Resident memory, MiB | 811 | 821 | 829 | 837 | 846 |
| File descriptors | 262 | 269 | 276 | 282 | 289 |
| Threads | 75 | 75 | 75 | 75 | 75 |
| Replicated log, MiB | 1,217 | 1,217 | 1,217 | 1,217 | 1,217 |
| Change log, MiB | 20 | 53 | 87 | 122 | 154 |
| Object store, MiB | 903 | 1,108 | 1,276 | 1,472 | 1,651 |

The other servers grew alike. The workload creates about 455 objects a second, so the live data grows.

- **Memory** is nearly flat: it grows by 0.9 MiB a minute. The index accounts for about half of that,
  at 16 bytes an OID; the rest was not attributed. The live Java heap of server 2 was 32.5 MB at
  minute 25 and 32.4 MB at minute 41. The clients' process stayed within 4,162 to 4,170 MiB.
- **Descriptors** grow by one for each new segment, as `docs/storage.md` states. The clients' process
  stayed at 1,688.
- **Disk.** The log is flat. The change log grows by 50 bytes a commit, as documented. The store grows
  by about 740 bytes for each created object, although 19 other objects are written for each, and its
  history was 95 MiB at minute 41.

## A failover run that ended unchecked

`bench failover --scale 3 --objects 1000000` at bd2dea6 ran on a host so busy that the render p99 was 0.5 s before any
fault. The emptied standby had copied 5.0 of 6.2 GB, at about 45 MB/s, when the scenario's wait of 2 minutes ended, so
the checker never ran. We suspected a regression, and ran d914049 and bd2dea6 once each with the same command and limits.
Their standbys served after 101 and 91 s, with no violation. So the copy had not become slower, but it has little
margin under that wait when the servers lack CPU time.

## Before release 0.2.0

Map operations, patches, uncached maps, declared indexes and a new client transport came after the fixes for lost
commits and wrong answers. These checks cover where they meet. A language model wrote them, independently of the code:
it had written none of the product. It read the docs and parts of the source, and then ran throwaway programs that use
only the public API and commands, against server processes on one loaded machine. Each scenario ran once or twice.

One workload writes five sorted collections (one bulk-built, one with dangling references), four counters, six objects
of 2 to 27 KB that change by a few bytes, and a collection with a unique index and two uncached ones. It records the
expected state at each TID. A check reads everything from each server with an empty cache, and once through a cache
that lives across all restores; it also runs `checkStructure`, `checkIndexes`, word queries and a scan. In most
scenarios the workload then continues on the result.

| Promise | Scenario | Result |
|---|---|---|
| A saved commit survives a crash; `beginAt` is exact | `SIGKILL` of a standalone server and of three voters | Held |
| `restore --to` gives that state, or refuses | Targets before and after the base, in increments, in a gap (1 s of retention), and in backups taken during writes | Held. Gaps were refused |
| `restore --to` a time; a running ZODB process follows a restore | BTrees, with times before and after the base; also both kinds of export and import | Held |
| A restored cluster can be backed up and restored | Two generations; a restore of an imported database | Held |
| A backup does not continue across a restore | The old directory against the restored cluster | Refused, with a message about `findEquivalentTid`. Now it names the cause |
| Data of 0.1 opens whole | One and three servers killed after writes by 4bc15b7, with its cache, export, and a backup continued after the upgrade | Held |
| Documented programs of 0.1 work | Its README and guide | Held, except the example publisher, as the changelog says |
| Store copy, `member convert` and `member recover` keep the data | With patched leaves and deltas | Held |
| Damage is never served | 40 to 150 changed bytes in each segment of one of three servers, which then applied, led and supplied backups | Held. One server stopped once at a full chain of patches, and repaired it at its next start |
| Damage loses nothing else | One changed byte in a leaf of a standalone server, then `putAll` | **Broken**, see below |
| An export is one snapshot | Export and import | Held, but **broken** for a resumed export |
| An outcome is true; no commit applies twice; snapshots are consistent | 18 platform and virtual threads, 12 of them interrupted at random, with TLS, index builds and a `SIGKILL` of each server: 23,922 calls of `run` | Held: the 18,787 saved ones were exactly those stored |
| Keys, ranges, counters and references conflict as M1 to M3 say | About 45 pairs of racing transactions and misuses of handles | Held |
| A value reads back equal, or its write is refused | Bulk writes through a handle of another type | **Broken** |
| A query lists its entries in order | `streamEntries().parallel()` | **Broken** |

| Fault | Cause | Fix |
|---|---|---|
| A resumed export exited with 0 and held an invalid tree | It reloaded the objects that invalidations name, and those omit the nodes of uncached maps | It reads the commit records |
| `addAll` through a component declared as a set erased a map's values; `putAll` of scalars replaced records | Only the decoding of the replaced entry detected a wrong type, and bulk writes no longer load it | The handle stores the kind of its values. A handle of 0.1 has none, so its bulk puts load and check |
| One damaged leaf made a standalone server's data unreachable for good | The commit was logged before any server read the leaf. Every replay then failed, also that of `member recover` | `member recover` ends the replay there |
| A parallel stream of index entries threw, and had no order | `Stream.generate` is unordered and splits | One ordered stream for maps and indexes |

Checking each entry instead of storing the kind would have cost the bulk writes their loads. Refusing the handle when it
is read would have made the whole record unreadable, although reads already check each entry.

Still open:

- The standalone server still stops at such a commit, and needs `member recover`. Refusing the vote instead needs a read
  of every written leaf before the log, which was not measured.
- `backup` verified only current records. With a damaged superseded one it exited with 0, and `restore --to` a TID before
  the base then refused. Since 8d990d0 it reports that damage, and covers no point before the base.
- Power loss, network faults, membership changes and wrong clocks were not part of these checks.

### Power loss with map operations

At e8a263e, on separate virtual machines with TLS, 48 writers published articles with declared indexes for 200 s. Each commit
also added one to a counter. Afterwards the counter was compared with the saved commits, and the indexes with the articles.
A power loss drops every unsynced write. Each row is one run.

| Servers | Faults | Saved commits, and the counter | Articles | Index entries | Wrong, failed or unknown |
|---|---|---|---|---|---|
| 3 | Three single and two complete power losses, a partition, a pause, an emptied disk | 186,349 | 46,528 | 22.2 million | 0 |
| 1 | Four power losses | 222,337 | 55,471 | 26.5 million | 0 |

`verify` then found the three servers' 246,492 objects equal. Commits resumed only 15 to 30 s after a loss of all servers, which
includes the delay before their start, and was not profiled.

## Before release 0.4.0

Sorted runs, pushes, joins, undo, blobs, `gc` and recovery in place came after the checks above. A language model that had written
none of the product listed the promises from the manual, read the newest code for ways to break them, and extended a separate
checker, which is not part of this repository.

### Method

Five client processes with 50 clients send random requests through the public API, and record every reply. A model replays the saved commits in
TID order, and each reply must equal the model at its snapshot. The servers are unchanged processes on loopback, each with an ext4 image of its own.
Five threads inject overlapping faults for 150 s:

- Kills, pauses, reboots, handovers, and added, replaced and removed members.
- Power loss, which drops the unsynced writes; frozen, full, emptied, rolled-back and damaged disks.
- Partitions in one or both directions, packet loss and resets.
- Killed, paused and isolated clients; old and damaged caches.

On loopback no invalidation overtakes a push, so a proxy delays the bulk lane of 19 clients by up to 60 ms.

| Scenario | Adds |
|---|---|
| 1 server | `backup --follow` under faults, three restores, an export and its import |
| 3 servers | 3 s of history, and a short log |
| Site recovery | Three voters and three read replicas. The replicas are cut off one by one, the voters killed, the replicas recovered in place, and the voters started again. `replication.marker_expiry` is 10 s. It has no jobs, subscriptions, membership changes or old disks |
| Upgrade | Servers, clients and the backup start on `db585327`, and continue on their data and caches. Two restores, an export and its import |

### Results

All at `8e150c37`, on 14 cores of a host with a load average of 100 to 170. So commits were few, and outages long: the check says nothing about recovery times.

| | 1 server | 3 | 4 | 5 | Site recovery | Upgrade |
|---|---|---|---|---|---|---|
| Transactions | 20,863 | 46,905 | 43,568 | 36,115 | 91,021 | 81,787 |
| Saved commits | 2,954 | 6,342 | 5,513 | 2,184 | 16,866 | 11,477 |
| Faults | 106 | 80 | 84 | 65 | 87 | 81 |
| Of those, power losses | 4 | 1 | 2 | 4 | 5 | 1 |
| Flushes of sorted runs | 219 | 417 | 390 | 182 | 1,292 | 307 |
| Merges seen in maps with small limits | 37 | 93 | 80 | 28 | 307 | 63 |
| Merges seen in declared indexes | 2 | 8 | 6 | 2 | 16 | 4 |
| Reads of sorted runs | 6,673 | 15,471 | 15,087 | 5,753 | 45,291 | 11,336 |
| Pushes that later invalidations overtook | 6,231 | 15,529 | 7,214 | 3,077 | 43,381 | 6,057 |
| Intersections | 309 | 645 | 671 | 236 | 2,121 | 613 |
| Queries that a join answered | 567 | 1,422 | 1,280 | 483 | 3,735 | 960 |
| Pages after a token | 283 | 786 | 763 | 236 | 2,413 | 625 |
| Counts and lists of keys | 443 | 970 | 887 | 336 | 2,838 | 784 |
| Shed commits | 27 | 139 | 50 | 41 | 131 | 4 |
| Undone commits | 407 | 889 | 790 | 367 | 1,834 | 732 |
| Reads of blobs | 56 | 99 | 133 | 29 | 253 | 61 |
| Modelled objects that `gc` deleted | 52 | 225 | 192 | 50 | 918 | 586 |
| Finished `updateAll` jobs | 6 | 10 | 9 | 5 | 0 | 6 |
| Violations | 0 | 0 | 0 | 0 | 0 | 0 |

The site lost 270 acknowledged commits that no replica had, as [Sites](../docs/sites.md#lag) states. No client mixed them with the 12,615 that followed.
Release 0.3 saved 6,867 of the upgrade's commits, and no cache was discarded.

Two columns are second runs on that commit, after corrections of the checker:

- **4 servers.** It rolled a disk back to a copy that it had not synced, and whose files a power loss had emptied. The server refused the
  empty `identity.toml`, as documented. That run was stopped unchecked.
- **Site recovery.** The first run had no violation, but lost no commit. The likely cause is that the partition ended right after the kill, so that the kernel
  still delivered what the voters had sent.

### Found

Both came from reading the code, needed no fault, and were fixed before the runs above. The random load makes neither case.

| Bug | Wrong answer |
|---|---|
| [630](bugs/bug-630-undo-of-a-type-change.md) | A feed or subscription missed an object that an undo took out of its type |
| [631](bugs/bug-631-delete-all-missed-moved-members.md) | `deleteAll` left members whose sort value changed during the call |

A separate program compared 5,931 queries over ten key types and five types of sort value with a model, and found no difference.

### Can it fail?

Each of 31 falsifications of a correct record was reported by the matching rule. A client built to ignore the invalidations that overtake a push gave 1,221 stale
reads in 15 s.

### Not checked

Wrong clocks, torn sectors, grants, S3, ZODB, Spring, schema changes, key functions, three sites, and the required numbers of clients and objects. TLS ran once, at
`b6d881e5`, without a violation.
