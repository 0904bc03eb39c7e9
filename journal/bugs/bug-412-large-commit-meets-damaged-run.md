# Bug 412: a large commit can meet a damaged run after it is logged

**Found by** an independent model-written test of sorted runs.

**Symptom.** One block was damaged in both the store and the mirror of a standalone server. Commits of 200 KB and of 8 MB were refused once a merge needed
it, as the manual said. A commit of 16 MB stopped the server, which then did not start. `member recover` skipped the merge, and writes of that map were refused from then on.

**Cause.** A background merge reports damage, and votes are refused during the four ticks before its installation. A commit of 5 MiB or more can start a merge and
install it, so nothing has read the block before the commit is logged. The same holds for smaller commits that are all voted before the merge has failed.

**Decision.** It stays, as a limit in the manual. To refuse such a commit, its vote would have to read every run that its ticks might merge, which depends on the commits before it;
writing without reading is the purpose of runs. Skipping the merge would give other OIDs than on a server with an intact copy. A logged commit that changes a tree's
damaged node has the same effect and remedy. It takes the loss of every copy of one block.

**Options without a change of format,** none of which was built:

| Option | Obstacle |
|---|---|
| The vote reads a superset of the inputs | The planner decides by the sizes of merged runs, which only merging gives. Each four ticks reach one level further, so the superset grows 16-fold with each 4 MiB of the write |
| The vote evaluates the write, and discards the result | The primary merges twice, first before the commit is logged and outside the heap that admission has granted ([bug 411](bug-411-merges-exhaust-heap.md)). It is exact only if no other write of the map is in flight, but bulk loads keep up to 15 commits of 4 MiB in flight |
| That, and at most four ticks in flight for each map | Complete, but it serializes bulk loads and builds, to turn a stop into a refusal after data is already lost |
| A standalone server skips the merge by itself | `EIO` can be transient. A replay after a crash would then compute other objects than the store already has |

Apply can skip a merge only if the log says so, which takes a new command.

**Tests.** Expected failures: `RunMapTest.largeWriteIsRefusedOrAppliedWhenItStartsAndInstallsAMergeOfADamagedBlock` and
`smallWritesAreRefusedOrAppliedWhenAllAreVotedBeforeAMergeOfADamagedBlockStarts`.

With 241 objects of a word index damaged in both copies, `index rebuild` made the collection writable again, and `gc` deleted the damaged map.

## Second attempt

**Built:** the vote evaluates a write of 4 MiB or more on a private cache, and discards the result (`experiments/evaluating-vote/changes.patch`, run on the commit
"Copy the store instead of replaying a commit above the heap"). One server with `-Xmx1g`, on a busy host:

| Load | Without | With |
|---|---|---|
| A damaged block, then commits of 16 MB | The server stops | The vote is refused, and the server runs |
| A damaged block, then 15 concurrent commits of 3 MB | Not run | The server stops, and does not start |
| No damage, 12 commits of 16 MB: seconds, in three alternating runs | 13.4, 10.0, 9.5 | 12.9, 12.8, 11.4 |
| The same: seconds of the server's CPU | 18.8, 16.1, 15.1 | 18.2, 18.0, 17.1 |
| The same: results that one vote holds on the heap | None | 17 to 102 MiB |

**Not adopted.** It does not cover bulk loads, which have the second shape. And it needs up to 102 MiB outside the pool for every such commit, which can end a server with
`-Xmx256m` without any fault. The spill file would avoid that, but a vote would then wait on a full disk instead of being refused.

## What no design can remove once a commit is acknowledged

Let commit C be acknowledged. Its result depends on a stored object B, a block here or a leaf in bug 9, and it decides the OIDs of later objects. Suppose that every server
crashes before its store has C on the device, and that every copy of B is then found damaged.

1. C cannot be evaluated, because B's content exists nowhere: the log has operations, not results.
2. No check at the vote helps, because B was intact then.
3. Skipping C loses an acknowledged commit. Skipping only the step that needs B gives other OIDs than the first evaluation gave, so clients' caches and backups would hold other objects
   under the same cluster ID.
4. The servers' files are the same as in a run in which C was never acknowledged, so no server can tell that skipping is safe.

So a server may continue only as a new cluster, with the loss accepted, which is what `member recover` does. Avoiding this takes a log of results, or a sync of the store before each
acknowledgment. The proof does not cover a C that no server has ever applied. Skipping that one safely needs a durable statement from every member that its present process received C and
failed, and so does not work while a member is down. That protocol is not built.

A model's independent review found that this proof does not cover the reported case, in which the damage precedes the vote. That case stays open.
