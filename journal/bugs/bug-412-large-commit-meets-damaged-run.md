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
