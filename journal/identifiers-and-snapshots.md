# Identifiers, isolation and old versions

This entry was written afterwards, from the code. The alternatives were judged by argument and not built.

## Identifiers

| Problem | Rejected | Chosen |
|---|---|---|
| A transaction needs OIDs before it commits, to link new objects | Random IDs, which need a hash index and do not compress | Dense OIDs in blocks, logged before use. The store's index is then an array, invalidations are delta-coded, and summaries are bitmaps |
| Short-lived clients waste their blocks | One large block size | Blocks double from 32 to 8,192 OIDs |
| A restored server would issue a client's block again | Checking each block after a reconnection | The client drops its block at every disconnection |
| Operators restore to a time | A counter or the log index as the TID | The primary's microseconds, or the previous TID plus one if that is higher |

Only the order of TIDs matters to the promises. Both attempts to use them as a clock needed a correction: for
[retention](barriers-and-outcomes.md) and for [restores](backup.md).

## Isolation

A serializable default would make every writer conflict with each change of a tree node that it only passed through, the
root included. So the default is snapshot isolation, and the sorted map is built to stay sound under write conflicts alone.
Read checks are opt-in, for one object or a whole transaction, and take shared locks in the same vote.

## A cache that is wrong anyway

A vote could send just its snapshot's TID, and the primary could look for later changes. But if a defect left a stale node in a
cache, that check would pass, and the node would be written back over a saved commit. So a vote names the version that it read
of each object. A mismatch with a current TID at or below the snapshot cannot be a race, so it proves a cache fault, and the
client discards its cache. That covers only what is written or checked; an audit of 16 random entries every 30 s samples the rest.

## Reclaiming old versions

| Option | Verdict |
|---|---|
| A pack command | An operator must schedule it, and it competes with the load all at once |
| Register each snapshot at the server | `begin` would need a round trip |
| A fixed retention alone | A long scan fails |
| One replicated horizon, held back by the oldest snapshot in each ping | Chosen |

The horizon is in the log, so a transaction that moves to another server finds its snapshot there. Pins are not logged: a
new primary holds everything for `history.pin_grace`, until the servers have reported. `history.max_snapshot_age` bounds a forgotten
transaction. A load checks the horizon after its read and takes no lock against reclamation; without that check the
simulation found false absences ([simulation.md](simulation.md)).
