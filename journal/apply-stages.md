# Apply in stages

`MapEvaluator` decoded a commit, read cold nodes, allocated OIDs and updated the cache in one loop under the cache's write lock. With a
store 15 times the page cache, indexed commits fell to 115 to 142 a second, because one thread read cold leaves one at a time. Nothing
could leave that thread, since nothing said which steps depend on order. This change only separates them; all still run on the apply thread.

| Stage | Needs | Class |
|---|---|---|
| Prepare | The entry alone | `PreparedCommit` |
| Update leaves | The previous commit's nodes. Its `LeafStore` has no method that allocates an OID | `LeafUpdate` |
| Complete | The maps in OID order, because new nodes get consecutive OIDs | `TreeUpdate.completeWrite` |

The leaves of several maps are now updated before the first map completes. Maps share no node, and only completion allocates OIDs, so old logs
give the same bytes: `MapEvaluatorTest.commitOfManyMapsGivesTheNodesOfOneCommitForEach` and the fixtures of three releases check that.
The leaves of a large write were [later divided among threads](node-prefetch.md).

## Options

| Option | Verdict |
|---|---|
| Prepare every map of a commit | Rejected by estimate. A commit of 209,000 counters fits `-Xmx256m` only because one map is decoded at a time; some 500 bytes of state for each would add 100 MB. The first 256 maps, up to 1 MiB, are prepared, and the rest pass all stages one at a time |
| Replace a vote's `Write` with a mutation and a condition object | Rejected by estimate: two more objects for each of up to a million writes, beside read checks that must stay primitive arrays. `Write` remains the encoded form, and `Write.viewMutations` converts on access |
| One `Mutation` type for the log and the store | A store could then be given map operations. It takes only `WholeVersion`, which is `Put` or `Delete` |
| Three separate store objects | The decorators for the mirror, repair and the node cache each override reads and writes together. `ObjectStore` extends `StoreReader`, `StoreWriter` and `StoreMaintenance`, and a component gets only what it needs |

## Cost

`ApplyBenchmark DIRECTORY 20000 4 1000`, alternately with the parent commit on a busy host, for each key of the mixed commits:

| | Microseconds | Bytes allocated | Bytes written |
|---|---|---|---|
| Before | 2.14, 2.04, 2.12 | 1,375 to 1,384 | 162 |
| After | 2.34, 1.91, 1.86 | 1,383 to 1,389 | 162 |
