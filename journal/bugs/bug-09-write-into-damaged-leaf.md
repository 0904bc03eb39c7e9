# Bug 9: a write into a damaged leaf stopped the servers at every replay

**Found by** an independent model-written test of the documented limits. One put stopped a standalone server for good, and `member recover`
then dropped 50 unrelated, acknowledged commits.

**Cause.** A vote was logged before any server had read its leaves. The recovery's replay ended at the first damaged node.

**Fix.**
- A vote reads the `RequiredNodes` of its writes, and is refused if one cannot be repaired.
- A standalone server applies every version of a node to a second `SegmentObjectStore`, the node mirror, and each checkpoint syncs both.
  So whatever a replay reads is durable twice before that replay can be needed. A load that finds damage reads the mirror.
  The two stores may end at different commits after a crash; the replay supplies each with what it lacks.
- The store extends a full chain of patches whose base is damaged. It used to stop.
- `member recover` drops only the operations below an unreadable node, skips merges with it, and keeps everything else. The node stays
  damaged, so no read returns an older value. New nodes get OIDs above all that the log issued.

**Failed attempt.** The first recovery broke an invariant at a commit whose writes were all lost.

**Replaced design: copies at the vote** (last at c766ea1d). A vote read each required node from the store, once per checkpoint, and appended it
to a file. Waiting for that file's sync raised the median edit from 66 ms to 2.8 s in one of three runs, so another thread synced it. Four cases stayed open:
- A power loss preceded the copy's sync.
- The interval's file was full, or the vote stayed open for two checkpoints.
- The store had synced a later version of the node than the checkpoint covers.
- Concurrent removals moved a merge beyond the neighbors that their votes read.

The server also no longer kept up. In `bench publishing --server-count 1 --scale 3 --warm-up 15 --duration 15` on an idle machine, the median edit
rose from 3.9 ms to 1,243 to 1,477 ms, or 241 to 363 ms with only the write under the file's lock. A 12 s flight recording of that benchmark, at a load
average of 47 on 32 cores, showed why. The 32 load threads waited 6,400 times for that lock, 51 ms on average, which is 86% of their time.
Verifying and copying nodes took 168 of their 245 CPU samples. The files held 229 of at most 256 MiB, so a full file was no remote case.

**Rejected without building: copies in the commit's log entry.** That would put the same volume, a whole leaf for a patch of about 70 bytes, into the
log's synchronous writes. And a vote knows neither the merges of concurrent commits nor the checkpoint from which its commit will be replayed.
The mirror writes the patch instead, at apply, where the changed nodes are known.

**What remains.** The server needs `member recover` after a crash if a node that the replay reads is damaged in both stores. With every copy gone, nothing tells the leaf's other keys, or where it split. That decides the
contents and OIDs of later nodes, which clients have cached under the same TIDs, so only a new cluster can continue.

A replicated cluster had one more case, in which the damage precedes the vote. The primary had the leaf in its node cache, so the vote read nothing. The standbys lacked it, found every stored copy damaged,
and stopped. A server now answers a peer's repair from its node cache if its stored copy is damaged (`LostMapObjectTest.standbysRepairALeafFromThePrimarysNodeCache`, which failed before). So each vote has seen an
intact copy that every member can get, and a stop needs the loss of that copy afterwards: by damage, a crash, or an eviction before the standbys have asked.

**Without a mirror.** A server that lacked the space for one, or whose write to it failed, used to log an error and continue until its next start. It now refuses
writes of maps. Refusing until a restart would have made one full disk a lasting outage, so `NodeMirrorRebuilder` builds the mirror in the background. The refusal is what
makes that simple: the nodes do not change during the copy. A vote that was granted earlier can still change one, and the build is then repeated. A build that does
not fit takes the free space before it fails, so attempts back off. Stopping the server was rejected, since reads and plain objects need no mirror.

**Cost.** Each written key costs the primary a second search of the inner nodes. A vote with an uncached leaf or more than 2,048
operations is validated on a load thread. A removal beside a damaged node is refused even if it would not merge.

A standalone server encodes and writes its nodes twice, and has a second index, set of buffers and compactor. In the benchmark above, the mirror took
1,538 MiB beside a store of 2,647 MiB, and the recording showed no wait for a lock of the mirror among the five most contended sites.
Building a mirror of 250,000 nodes of 4 KB from the page cache took 1.6 s. A commit's estimated disk space, which already doubles its nodes
for their references, does not count the mirror; `storage.min_free_space` absorbs the difference. No existing format changed.

**Check.** Eight threads put and removed interleaved keys of a map with 256-byte nodes. Nine times in a row, the server was killed and every segment
of its store was overwritten with zeros. Each start succeeded, and all 20,000 keys matched a model.

**Tests.** `DamagedNodeTest`, which replaces a test that expected the stop. Its `restartsAfterDamageInAStoreThatIsAheadOfTheCheckpoint` fails with
the copies at the vote, and `lossOfALeafAndItsCopyRefusesTheStartAndIsReportedAfterRecovery` shows the remainder. `NodeMirroringStoreTest`, and `PatchChainTest.aDamagedFullChainFailsOnlyItsLoadsUntilItIsRepaired`.
