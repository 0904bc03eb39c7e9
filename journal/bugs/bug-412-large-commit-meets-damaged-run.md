# Bug 412: a large commit can meet a damaged run after it is logged

**Found by** an independent model-written test of sorted runs.

**Symptom.** One block was damaged in both the store and the mirror of a standalone server. Commits of 200 KB and of 8 MB were refused once a merge needed
it, as the manual said. A commit of 16 MB stopped the server, which then did not start. `member recover` skipped the merge, and writes of that map were refused from then on.

**Cause.** A background merge reports damage, and votes are refused during the four ticks before its installation. A commit of 5 MiB or more can start a merge and
install it, so nothing has read the block before the commit is logged. The same holds for smaller commits that are all voted before the merge has failed.

**First decision.** It stayed, as a limit in the manual. To refuse such a commit, its vote would have to read every run that its ticks might merge, which depends on the commits before it;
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

A model's independent review found that this proof does not cover the reported case, in which the damage precedes the vote. The third attempt is for that case.

## Third attempt

**Built:** the vote reads a superset of the inputs (`MergeInputs`). The primary sums each map's validated writes until they are applied (`RunWrites`), so the last vote of any group has counted all of it.

| Unapplied writes of the map | They can cause | The vote reads |
|---|---|---|
| Within one table | One tick | Nothing if the background has read that tick's inputs, and otherwise those inputs |
| More | Any merge | The tables and every run, breadth-first from the top and the pending merges, up to 256 MiB |

The first row closes a case that the earlier entries missed: sequential small commits reach a due merge that a busy executor has not started. A scan is valid for 20 times its duration, so scans take at most 5% of a
bulk load's time, whatever the disk. It holds one run's index and one read buffer, and needs no new format.

| Also considered | Why not |
|---|---|
| An evaluating vote, with the writes in flight serialized | It is not even exact. A node's limit on its runs is a hash of its OID, and other commits allocate OIDs in between |
| Prune the scan by the keys and sizes of the writes | Unsound, since a merged run's size has no useful bound in its inputs' sizes. And a node may merge for the removals of one word, which only merging counts, so any map with removals is still read whole |
| Level 4: a commit installs only merges that the primary has read | A bulk load has 60 ticks in flight, so each node would merge once in 60 ticks, with inputs of 60 MiB: [bug 411](bug-411-merges-exhaust-heap.md) again |
| Level 4: the entry lists the nodes that may merge | Sound by construction, but a deferred node grows by all that is in flight, unless the list is as good as the pruning above |
| No limit on the scan | A commit of 1 MiB to an index of 300 GB would wait for a read of all of it |
| All members agree to skip after the failure | Complete, and free without damage. Waiting for every member is no objection, since one that is down may have the block. But the decision lies behind the blocked entry, must bind members that restart, lose their disks or replay later, and so is a second consensus protocol. It needs a model first |

Its cost on one server with `-Xmx1g` and four CPUs of a busy host, in three alternating runs, is within the noise:

| Load of one run map | Before: seconds; the server's CPU seconds | After |
|---|---|---|
| 90 commits of 4 MB from four threads | 8.2, 10.0, 8.7; 22.5, 27.1, 21.3 | 8.8, 9.0, 8.2; 23.6, 21.4, 20.0 |
| 30,000 commits of 20 keys from 32 threads | 4.8, 6.0, 6.1; 12.0, 15.3, 15.7 | 5.2, 5.4, 7.2; 12.9, 14.6, 18.7 |

### What remains

A server stops only if it lacks an input and no peer supplies it. With the check, that takes one of these:

1. **Every copy was damaged after the primary last read the object:** within the validity of a scan, or during the up to four ticks between a background merge and its installation. Every check precedes the
   log, so every design has such an interval. Once the commit is acknowledged, the proof above applies.
2. **The map exceeds 256 MiB** (about 20 million entries), the block lies beyond the scan, and a write of over four ticks both starts and installs its merge. This is no impossibility but a choice of cost:
   before logging, a design must read every block that apply may read, and the table above shows why that set is the whole map. After logging, it needs the agreement in its last row.

**Tests.** `LostMapObjectTest` (processes: one commit of 16 MB, and eight of 3 MB on three servers) failed before the change. `MergeInputsTest` has the two former expected failures, random damage under random
writes with and without background merges, and case 2 as an expected failure.
