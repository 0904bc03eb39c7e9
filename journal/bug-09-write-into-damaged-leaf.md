# Bug 9: a write into a damaged leaf stopped the servers at every replay

**Found by** an independent model-written test of the documented limits. One put stopped a standalone server for good, and `member recover`
then dropped 50 unrelated, acknowledged commits.

**Cause.** A vote was logged before any server had read its leaves. The recovery's replay ended at the first damaged node.

**Fix.**
- A vote reads the `RequiredNodes` of its writes, and is refused if one cannot be repaired.
- A leaf can be intact in the node cache and damaged on the disk. So a standalone server's vote also reads those nodes from the store, once
  per checkpoint. It rewrites a damaged one from the cache, and syncs, before the commit is logged.
- That vote also appends each such node to a file in `state/node-copies/`, which another thread syncs and the second checkpoint deletes.
  A start, a conversion and a recovery replace damaged current versions with those copies before they replay the log.
- The store extends a full chain of patches whose base is damaged. It used to stop.
- `member recover` drops only the operations below an unreadable node, skips merges with it, and keeps everything else. The node stays
  damaged, so no read returns an older value. New nodes get OIDs above all that the log issued.

**Failed attempt.** The first recovery broke an invariant at a commit whose writes were all lost.

A first version of the copies made each vote wait for their sync. It passed the test, but occupied load threads during disk stalls,
and in one of three benchmark runs the median edit took 2.8 s, against 66 ms without copies. The machine's other load varied, though.

**What remains.** The server needs `member recover` after a crash if the damaged node has no usable copy:
- The copy is damaged too, or a power loss preceded its sync.
- The interval's file was full, or the vote stayed open for two checkpoints.
- The store had synced a later version of the node than the checkpoint covers.
- Concurrent removals moved a merge beyond the neighbors that their votes read.

No design fixes the first case. With every copy gone, nothing tells the leaf's other keys, or where it split. That decides the
contents and OIDs of later nodes, which clients have cached under the same TIDs, so only a new cluster can continue. Copies inside the
commit's log entry would fix the other cases; that change of the log's format was not tried.

**Cost.** On a standalone server, the first vote that needs a node after a checkpoint runs on a load thread and reads the node's records. Each written key costs the primary a second search of the inner nodes. A vote with an uncached leaf or more than 2,048
operations is validated on a load thread. A removal beside a damaged node is refused even if it would not merge. That speed was not measured.

The copies write up to an eighth of `storage.min_free_space` per checkpoint, and a start reads them. Two pairs of
`bench publishing --server-count 1 --articles 10000 --clients 40 --scale 0.5 --warm-up 10 --duration 15` ran side by side, on 32 cores with a
load average above 100. An edit's median rose from 34 to 60 ms and from 18 to 22 ms, and its p99 from 380 to 701 ms and from 273 to 517 ms.
In three alternating pairs, while the load average rose from 67 to over 600, the medians were 28 and 39 ms, 0.25 and 3.8 s, and 0.46 and 2.1 s.
Replicated clusters make no copies.

On an idle machine at `--scale 3`, an edit's median was 4.2, 3.9 and 3.8 ms at 314898ba, before the copies and some other fixes, and 1,300,
1,243 and 1,477 ms at ad71cf30. Each copy was encoded, and its file opened and closed, under one lock. With only the write under that
lock, the [figures](../docs/performance.md#release-03) are better, but still bad. No profile was taken. Not tried: writing one vote's copies
together, and a larger set of verified nodes, whose collisions copy a node again. The copies stay, because the bug loses commits.

**Tests.** `DamagedNodeTest`, which replaces a test that expected the stop; its `restartsAfterDamageBetweenWriteAndCrash` fails without
the copies, and `restartsAfterTheLossOfALeafAndItsCopy` is an expected failure. `NodeCopyFilesTest`, `StoredNodeVerifierTest`, and `PatchChainTest.aDamagedFullChainFailsOnlyItsLoadsUntilItIsRepaired`.
