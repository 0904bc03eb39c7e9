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
