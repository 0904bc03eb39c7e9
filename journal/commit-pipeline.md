# The commit pipeline

## Problem

At ten times the reference load the primary decides 12,000 commits and 91,000 object writes a
second, while one fsync and round trip take about 0.5 ms. So several commits are always in flight,
and a vote cannot simply be compared with the store, which does not hold them yet.

## Options

| Option | Outcome |
|---|---|
| One lock from vote to finish, as in ZEO | At most one commit per round trip and fsync, about 2,000 a second. Rejected on paper |
| Validate at apply, on every server | No locks, but losers are logged with all their bytes, and a two-phase vote could promise nothing |
| Keep in-flight writes in an overlay and refuse at once | The refusal must still wait for the winner's invalidation, and is wrong if the winner is then fenced |
| Per-object locks, held until apply | Chosen. With its locks held, a vote finds the true current TIDs in the store, so there is no overlay |

Locks are granted all at once, in ticket order. A reservation is a lock request made before the
reads, and its vote inherits its ticket; the first sketch put such a vote at the head of every queue,
which let a younger reservation take the objects of an older one.

## Details that came from thinking through failures

- **Entries carry a sequence number as well as a term.** The primary matches applied entries to
  waiting commits in order. If a log ever dropped entry 7 and kept entry 8, commits would get each
  other's acknowledgments. Apply now rejects everything after a gap, so that does not rest on the
  library.
- **The epoch's TID is chosen at apply.** A new primary does not know the last TID until the entries
  of earlier terms are applied. Logging a minimum saves a round in every failover.
- **The store and the change log are idempotent sinks.** The original plan recorded objects, changes
  and the applied index in one atomic batch, which ties the change log to the storage engine. Since
  no decision at apply reads the store, each can recover to its own prefix and skip on replay.
- **A standby can be ahead of the primary's apply thread.** A vote's snapshot may therefore exceed
  the primary's last TID. That is safe, because the commit in question still holds its locks, but it
  must not raise the cache-fault alarm.
- **Large commits are logged in parts**, one per entry, and get their TID with the last. A 256 MiB
  commit delays others by one part. No checkpoint is taken between parts.

## Where a commit's time goes

We had blamed the edits' p99 on re-indexes that hold reservations. A trace with a timestamp at each
hand-off showed otherwise: at scale 4 the p99 of a small commit alone was 10 ms, and that of an edit 12.
One period of 5 s on a busy 32-core host, in µs:

| Stage | p50 | p99 |
|---|---|---|
| Client to the primary's commit thread, through a standby | 142 | Each hop 320 to 840 |
| Waiting for the proposer's window | 134 | 3,463 |
| To a follower's log writer | 371 | Each hop 780 to 1,980 |
| The synchronous write | 488 | 3,115 |
| Acknowledgment and apply | 357 | Each hop 990 to 1,670 |
| Back to the client | 272 | Each hop 580 to 1,070 |
| Whole commit | 2,452 | 10,235 |

A commit wakes 13 sleeping threads. Waking one on a halted virtual CPU took 40 to 50 µs, with a p99 of
0.14 to 0.8 ms as the host's load varied, which explains why an idle commit takes over three times its floor.
The three logs share one virtual disk with one queue, which their writes and flushes kept 59% busy.

The host's speed changes within seconds, so steps of 5 s could not rank these options. We switched them
every 300 ms within one run, in random order, and sorted the transactions by the setting at their start.

| Option | Result | Verdict |
|---|---|---|
| A window of 32 entries instead of 4, still of 2 MiB | At scale 4, edit p50 3.19 → 2.81 ms and p99 12.9 → 10.8. On one server, 10 and 15% more commits at the peak | Chosen |
| A window of 8 | 2.97 and 12.5 ms | |
| Five or six CPUs for the commit path alone | Edit p50 1.91 → 1.81 and 1.87 ms; p99 11.5 → 18.6 and 9.2 | No gain shown |
| Scheduler slices of 300 µs for those threads (steps of 5 s) | Within the noise | Rejected |
| An idle-class spinner on each CPU, so that none halts (steps of 6 s) | Edit p50 lower in four of six steps, p99 in two | Rejected |

We expected the small window to win at the peak, through larger batches. It lost: the log writers
batch whatever is queued anyway, and a commit that waits for the window misses their next write.
