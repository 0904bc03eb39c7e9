# Bug 9: a write into a damaged leaf stopped the servers at every replay

**Found by** an independent model-written test of the documented limits. One put stopped a standalone server for good, and `member recover`
then dropped 50 unrelated, acknowledged commits.

**Cause.** A vote was logged before any server had read its leaves. The recovery's replay ended at the first damaged node.

**Fix.**
- A vote reads the `RequiredNodes` of its writes, and is refused if one cannot be repaired.
- A leaf can be intact in the node cache and damaged on the disk. So a standalone server's vote also reads those nodes from the store, once
  per checkpoint. It rewrites a damaged one from the cache, and syncs, before the commit is logged.
- The store extends a full chain of patches whose base is damaged. It used to stop.
- `member recover` drops only the operations below an unreadable node, skips merges with it, and keeps everything else. The node stays
  damaged, so no read returns an older value. New nodes get OIDs above all that the log issued.

**Failed attempt.** The first recovery broke an invariant at a commit whose writes were all lost.

**What remains.** If a leaf is damaged after that read, or only below the page cache, and the only server that has it crashes before
the next checkpoint, it needs `member recover`. A normal start cannot skip the write: whether the leaf split decides the OIDs of all later
nodes, which clients have cached under the same TIDs. Concurrent removals can also move a merge beyond the neighbors that their votes read.

**Rejected.** Reading past the page cache would add up to 65 device reads per leaf to a vote. Only a copy of each changed leaf in the log would
close the gap, at kilobytes of log for each written key. Neither was built.

**Cost.** On a standalone server, the first vote that needs a node after a checkpoint runs on a load thread and reads the node's records. Each written key costs the primary a second search of the inner nodes. A vote with an uncached leaf or more than 2,048
operations is validated on a load thread. A removal beside a damaged node is refused even if it would not merge. The speed was not measured.

**Tests.** `DamagedNodeTest`, which replaces a test that expected the stop; its `restartsAfterDamageBetweenWriteAndCrash` is an expected failure.
`StoredNodeVerifierTest`, and `PatchChainTest.aDamagedFullChainFailsOnlyItsLoadsUntilItIsRepaired`.
