# Keeping OIDs within a restore's margin

## Problem

A restore skips 2^30 OIDs, and about 200,000 more for each second of the backup's age. Nothing kept the old cluster below that: one
`claimOids(2^31)` after the backup, and the restored cluster issued those OIDs again. [Bug 54](bugs/bug-54-restored-oids-and-tids.md) proves
that no restore can fix this. Only the issuing cluster can.

## Options

The rule to keep: for every earlier state with next OID n and age a, the present next OID is at most n + margin(n, a). The cluster does not
know which states were copied, since `member recover` also works on a lagging member or on a copied directory. The figures in this table are calculated.

| Option | Outcome |
|---|---|
| Random OID prefixes for each cluster | OIDs above 2^53 are rounded in JSON, and the store's index assumes 40 bits |
| The existing `OidBudget` | It forgets at each failover, ignores claims, and grows with created objects without bound |
| One token bucket, and a linear margin | At 16,384 a second, a backup of 2.1 years exhausts the OIDs. At 1,024 a second, a publisher's normal load is throttled |
| A ceiling that depends only on the cluster's age, to which every restore skips | Needs no state. But the restore of a fresh backup of a year-old cluster would skip 46% of the OIDs, and ten recoveries a month apart leave 6% |
| Enforce only once a backup exists | Keeps large claims working in development, and refuses them in production. Leaves `recover` unprotected |
| Samples of the next OID in the replicated state (chosen) | Exact up to the thinning. Under 200 samples, or 3 KB, after five years |

`OidHistory` takes a sample at each tick. Old samples merge into the lowest OID and the latest time, which can only lower the limit. With
intervals of at most an eighth of their age, clients that take all they can for a day get over 170,000 OIDs a second. Ages are the primaries'
monotonic intervals, so downtime and wrong clocks earn nothing. An interval is dated at its end: otherwise a primary that was paused for an hour would credit that hour
to a backup from the pause's last second.

Clients get the margin less 2^29. That reserve is for the nodes of maps, whose OIDs the apply step issues without asking, and for an age that the restore
underestimates: 2^29 is 42 minutes of growth. A bulk load thus has 537 million OIDs at once, and a load of a billion at 500,000 a second waits for about 7 minutes in all.

On a real server, a client that had claimed 536 million OIDs went on to allocate 5.7 million in 20 s, one at a time, with delays but no error.

The history starts with a command of its own, not at the upgrade's checkpoint. Members replay from different checkpoints, and would
otherwise differ, or replay a large claim of 0.3 into a history that then blocks all allocations.

An import restarts the history, as does a claim before the first commit, which is how a program imports. No backup from before has an object.

## Limits

- Because the margin is bounded, a cluster can issue only half of the OIDs that were unissued at its start: 550 billion.
- Nodes can exceed the limit, but only by 2^29 of them while all allocations wait.
- Two restores of one backup start 2^30 apart, which covers the first one's burst. Binding the first to the backup's own curve would cover more. But after
  a year-old backup it would allow 1,200 OIDs a second, and so throttle a production cluster for the sake of a later restore. Such siblings are separate databases.
- An ancestor that keeps running reaches its successor's OIDs in the end, whatever the margin.

## Positions

A `long` TID has no room for its history, and tokens in place of TIDs would break most programs. `ScanPosition` and the new `FeedPosition` hold the ID of their TID's epoch
beside it, which takes one round trip to get and one to check. The cluster's ID would need none, but misses a rolled-back standalone disk. A page of a query
continues after a key, holds no TID, and is valid in any history.
