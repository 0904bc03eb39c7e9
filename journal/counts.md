# Counts in constant time

## Problem

Counting read every entry: 1.0 ms for 3,000 articles and 11 ms for 30,000, and tag counts by hand took 22 and 39 ms. A count must not make writers conflict, and must be exact after builds, bulk loads, undo and imports.

## Decision

A counted index has a second protected map, with a counter for its total and one for each key (`CountMap`, M13). Writers add to them in `EntryChanges`, which every write of a member passes, undo included.
The servers needed no change, and exports, backups and grants treat it as any map of the collection.

| Question | Options | Choice |
|---|---|---|
| Where counts live | Subtree sizes in inner nodes; counters | Counters. Sizes would rewrite a path for each insert, and a write to sorted runs does not know whether its key exists |
| Who pays | Every collection; those that declare it | Those that declare it. A count is one more map in each commit, and one more invalidation for every client |
| Part of the definition | Yes; no | No, so an existing index gains counts without a new name or a rebuild |
| Counting existing data | In the build's batches; afterwards, as a correction | Afterwards. A build repeats puts freely, in parallel and beside writers, but an addition must happen once. Once the index is complete, writers change entries and counters alike, so their difference in one snapshot holds in all later ones. The build adds that difference, and `checkIndexes` reports it with the same code |
| Two builds at once | A lease; a sequence number | A number in the map's descriptor. The loser starts from a new snapshot, in which the winner's additions have reduced the difference |
| A counter at 0 | Remove it; keep it | Keep it. A removal conflicts with additions, and after a failover an addition is exempt from conflicts only if its map has had nothing else. `listDistinctKeys` reads the index, so only `countByKey` passes such counters |

The correction scans an index on one thread in one snapshot, and an interruption repeats the scan.

## Results

On 4 CPUs of a busy host, with 1,000,000 articles: the build took 0.7 s for the members, 1.3 s for 20 sections and 1.8 s for 200 tags in sorted runs. A cached count takes 3 µs, and the counts of 200 tags 0.13 ms, as at 30,000.

Planted bugs: without the sequence number, `CountsTest` failed in two of three runs, since that is a race. It also finds an undo that omits the count of members, and `DamagedMemberTest` a removal by scan that omits the counts.
