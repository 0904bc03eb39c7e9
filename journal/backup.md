# Backup and export

## Options

| Base | Outcome |
|---|---|
| A logical scan at one snapshot | Every object would get a new TID on restore, which breaks ZODB's modification times, and a long scan pins history for hours |
| The store copy that a new member uses | Chosen. It is already resumable, throttled and checksummed, keeps TIDs, and carries an hour of history, so a restore can reach back before the first backup |

The base is still such a copy of files, but [now streams](backup-storage.md) through commands of its own.

Increments were at first read through the ordinary client (`changesSince`, then a load at each commit). When the
versions are gone, the same loop loads at the last TID and keeps the versions that each commit still
owns. That [could not keep up](#keeping-up), so the loop now runs on the server.

An export is logical, since it is for other programs. Resuming at the old snapshot would fail
exactly when it matters, after an export longer than the retention. It resumes at a new snapshot and
patches its parts from the change log.

## A bug that the test found

A restored cluster starts with objects that no log entry holds. We foresaw that a wiped member would
replay the new log onto an empty state, and put the restored checkpoint at index 1 to force a store
copy. But a new log also starts at index 1, so the wiped member replayed, served, and silently lacked
every restored object; `tidemark verify` reported it. The checkpoint is now well above that index,
and each epoch entry names the restored TID, so that a server with another initial state stops.

A restored cluster also has a new `replication.cluster_id`. With the database ID alone, a restored
server started beside two old ones would have joined their log.

## Restoring to a time

`--to TIME` took the time as a TID. After a primary's clock was a day ahead, TIDs stay ahead for a day, so
every time in that day silently restored the state from before the jump.

| Option | Verdict |
|---|---|
| Log each commit's time beside its TID | Changes the log, change log and wire formats, and the time is still the wrong clock's during the jump |
| Infer a jump from TIDs that rise by 1 | Commits of one batch do so too |
| Let the backup date the TIDs that it sees | Chosen. No server format changes, and old backups restore as before |

Two clocks that disagree do not say which is right, so a reading decides only if the answering server's clock
confirmed it. Hourly runs would miss a jump that real time has overtaken since. The servers' timeline, which
counts monotonic time, covers that: it now keeps the first sample after each jump for two days, and the backup
dates its samples. Downtime only makes those dates later, so it causes no false alarm, but it can hide a jump
that is shorter than the downtime. The timeline gives no lower bound for the same reason, which is why a clock
that falls behind between two runs is not noticed.

## Memory of an export

Batches were sized from the previous one, so 256 objects of 64 MiB could follow a run of small ones. Asking
the server for sizes first would read every object twice, and its index knows only compressed, current sizes.
Instead the client drops what arrives beyond 4 MiB a batch, and the export loads those objects again, one at a
time for all parts. Only the first batch of such a run travels twice. Typed scans and change feeds had the
same prediction, and use the same call, as did a backup's prefetch. Its first version counted only replies, and a
test found that cache hits, which may be compressed, passed the limit.

## Keeping up

At 5x a following backup needed about 17 s for 7 s of commits, while its own process used under half a core. There
were three causes.

- **A load of an old version passes the object's later versions.** With this write skew we estimate two more reads
  for each object and second of lag. So a backup that lagged became slower, and the base copy makes it start with a lag.
- **A connection got a fixed share of each iteration of its event loop**, 60 µs of loads or one chunk, however long
  the iteration took. On an overloaded server even the base copy fell to about 70% in 50 s.
- **An increment covered the whole lag**, so a backup that was behind saved nothing until it had caught up.

| Option | Verdict |
|---|---|
| More concurrent loads, or more connections | Not built: the cost still grows with the lag, on the loops that serve clients |
| Read the replicated log | Not built: under load it holds seconds, not the hour of history |
| Read the store's segments forward | Chosen. A commit's records follow the previous commit's, so one read of 128 KiB replaces many walks. Whatever the scan misses is loaded as before, which also repairs damage |

`history.commits` does that outside the event loops, in stateless pages. An increment ends after 256 MiB. A large
message sends one more chunk for each 500 µs that its turn had to wait, so a healthy loop behaves as before.

One server with TLS, the load and the backup shared an 8-core virtual machine, with 300,000 objects. The lag is in seconds.

| Load | Version | Lag at the end |
|---|---|---|
| 5x, 40 clients, a tenth of the object size, 30 s, three alternated runs | Commit 644f968 | 21, 21, 20, rising |
| | Sequential reads | 0, 0, 0; at most 2 once caught up |
| 4x, 400 clients, full size, 60 s, which overloads the machine; one run each | Commit 644f968 | Base copy at 71% |
| | Sequential reads, pages of 2 MiB | Base copy at 76% |
| | Those, and more chunks after a wait | 32, level; the base copy took about 20 s |
| | Those, with pages of 8 MiB (the machine completed more load in this run) | 4, after 21 |

In one run of `bin/check-promises --scale 1 --duration 150` the lag before each fault was 1 to 3 s, and both
restores held exactly their commits.
