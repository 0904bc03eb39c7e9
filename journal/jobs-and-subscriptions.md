# Jobs and subscriptions

A trial application with 30,000 articles needed hand-written drivers for a migration (24,076 members in 13.3 s), for deleting a section (1,749 in 3.8 s)
and for a feed: threads, batches, positions and polling. Those figures are from other data and cores than the ones below, so they show only the order of magnitude.
The options that were not chosen were reasoned about, not built.

## Applying a function once

| Option | Result |
|---|---|
| A mark in each member | Changes every member's format, and rewrites those that need no change |
| One stored cursor | Every parallel commit conflicts on it |
| Fixed parts of the OID space, each with a cursor | OIDs are uneven: `split(4)` gave the trial 650, 791, 1,559 and 0 articles |
| **Ranges that a job record assigns as it goes** | Chosen. A range is an object, which the commit of its members advances. Two attempts on a member conflict there, so two processes need no lock, and a killed one leaves nothing to expire |

Assigning a range costs one commit for up to 1,024 members. Ranges start at 16, so that a slow function on a small collection still uses every thread.
All commits of a job have one label, also those of its records. Otherwise an undo would be refused, because an unlabelled commit deleted a range that the batches wrote.

`deleteAll` stores nothing, since a deleted member leaves the query. That also lets a certificate under a grant use it. A worker cannot cheaply tell whether a
member that changed after the listing still matches, so it skips it. A second, sequential pass lists and deletes in one transaction. Repeating the parallel pass
would never end beside a member that changes constantly.

One run on 4 shared cores at a load average of 46, with a standalone server on the same cores, members of 60 words, and three indexes:

| Members | 3,000 | 30,000 | 150,000 |
|---|---|---|---|
| `insertAll`, ms | 1,205 | 2,272 | 5,245 |
| `updateAll` of an included title, ms (read requests) | 1,043 (273) | 1,825 (850) | 2,256 (3,300) |
| `updateAll` that changes nothing | 410 | 737 | 794 |
| `updateAll` of the unique key | 1,024 (391) | 2,410 (13,905) | Not run |
| `deleteAll` of a tenth | 122 | 132 | 1,145 |
| The same by hand, 256 a commit on one thread | 114 | 344 | 1,657 |
| A subscription catching up with the update | 276 | 428 | 1,327 |

The small sizes include the JIT's warm-up. New unique keys are looked up one at a time, which is the remaining gap: a batch could look them up together, as `insertAll` does.

## One name in many processes

An application has the same code on 400 servers, so all of them subscribe.

| Option | Result |
|---|---|
| All deliver | 400 times the work, and old values overwrite new ones in the target |
| A second subscriber is refused | Nobody takes over from a dead one |
| A lease with constant renewals | An idle database commits forever. Two subscriptions that save after every commit also wake each other forever |
| **Renewals only while a commit follows the position** | Chosen. Commits with the subscriptions' label do not count. A standby needs no clock: it counts its own ticks in which the record was not renewed |

- Renewals come from a second thread. If the handler's thread made them, a slow handler would be replaced, and its successor too, without progress.
- No lease stops a paused handler from finishing. So a replaced owner rewinds the position when its handler returns, and the target converges. The rewind raises a
  generation; comparing positions would miss it when the new owner has delivered but not yet saved.
- The first version had standbys watch the record's TID. But `subscribe` writes the record, to refuse a limited certificate at once, so a rolling deployment would have
  postponed a takeover indefinitely. They now watch a count that only owners raise.
- A restore to a time before the last save returns the record to a position that may be valid, although the target has seen abandoned commits. So the record also has the cluster's ID.
  A real backup and restore gave `HistoryDivergedException`, and delivery resumed after `resetSubscription`. An expired position takes the same path, and was not provoked.
- Hiding an index build's few writes of members by their label was rejected: any writer can set a label, and could then hide from every feed.

## A read inside a run

It silently lacked the outer writes. Throwing, as a nested `run` does, would break every helper method that reads. Joining only after the first write would give one helper two
snapshots, and omit its reads from serializable checks. So it always joins.

## Versions

`setIfCurrent` throws at the call, so a controller can catch it. A version above the snapshot is not stale: another web server has served the form from a newer one. The client
catches up and throws an ordinary conflict, which `run` retries.
