# Bug 411: the merges of one commit exhausted the heap

**Found by** an independent model-written test of sorted runs.

**Symptom.** Each commit wrote 48 KB to each of 70 run maps. Commit 230 ended a server with `-Xmx256m` by `OutOfMemoryError`, and so did every
replay of the log. With `-Xmx1g` it started again. 30 such maps passed, and so did commits of 14 MB to one map of 300 MB.

**Cause.** A vote reserves three times its operations for their results. But what a commit installs was earned by earlier commits: here all 70 top nodes
pushed 4 MiB down at one tick, and the `ChangeSet` held every block.

| Option | Verdict |
|---|---|
| Reserve the worst case, 19 MiB for each map and tick | `-Xmx256m` would refuse every small commit to seven indexes, and a few commits would fill the pool |
| Reserve what the root lists as due | Other commits advance the map between a vote and its apply |
| Defer merges beyond a budget for each commit | It changes the log's results, and the debt has no bound if every commit spends its budget |
| Let the excess wait in a file | Chosen. The store reads a commit's versions one at a time, and no result changes |

**Fix.** `EnvelopeBuffer` keeps the reserved bytes on the heap, and a further 3% of it or 20 MiB. The rest goes to an unlinked file, which is closed when the store has the commit.
The same load then passed. `member recover` still keeps a commit's results on its own heap.

**Cost.** `ApplyBenchmark runs 2000 6 256 4`, alternately on a busy host: 1.27, 1.26 and 1.26 µs of CPU time for each key before, and 1.03, 1.24 and 1.08 after, which is noise.
The commit of all 70 merges still holds up apply, long enough for its client to lose its lease once.

**Test.** `EnvelopeBufferTest` compares the results and the heap with and without the limit. The original load writes 4 GB, which is too much for every build.
