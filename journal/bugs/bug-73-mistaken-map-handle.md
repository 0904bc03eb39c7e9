# Bug 73: one mistaken map handle does permanent damage

**Found by** an independent model-written test of commits.

**Symptom.** After a write with a larger `maxNodeBytes`, an imported map refused its own handle. So did one whose first write after
the import had the wrong `uncached` flag.

**Cause.** No root stores its node size, and an export omitted the root's kind. The handover took both from the first vote.

**Fix.** The handover verifies against the largest node size. That admits nothing new: a map that the servers own already takes writes
with any size. An export appends the kind to the root's reference list (`ExportedRoots`), and the handover uses it, so the mistaken
vote is refused as before the export. The same mistake could store a key that the map's own handle silently failed to remove; that
removal now throws.

**Cost.** An exported root has one or two more references. `ObjectVersion` has a `kind`. Removing a key that is too long for the handle
loads its path.

**The size in the root (0.4).** Clients and members of 0.3 are refused since then, which removed the obstacles below. A new action creates a root whose data ends with its
`maxNodeBytes`, 6 to 9 bytes that exports carry along. The old action keeps its code, so old logs give the same nodes. The primary compares the size where it reads the root anyway, and
refuses any other, also a smaller one, which would fragment the leaves. The kind was already in the root's envelope and in exports. Existing roots get no size: taking it from
the next write would make one wrong handle permanent.

**Open in 0.3.** The write with the wrong size was still saved. A size in the root's data is unreadable for clients of 0.2, whose `NodeCodec`
accepts one shape. One in its envelope makes servers of 0.2 and 0.3 compute different roots from one log during a rolling upgrade.
Existing maps and earlier exports have neither the size nor, in an export, the kind, and equal bytes can come from either handle.

No check can fix those. `NodeEnvelopes.encodeNode` has no size parameter, so an empty map of 256 and one of 4,096 bytes a node are stored alike. A write with 4,096 must be refused
for the first and saved for the second, from equal states. The same holds for the kind in an old export.

**Failed attempt: the size in a new root's envelope** (`experiments/node-size-in-root/changes.patch`, on c766ea1d). The reference list is the only part of a root that
clients of 0.2 let grow, and each element must name an existing object. So a new root listed its own OID once for each doubling of its size, and the primary refused a larger class.
The expected failure below passed, and a client of 0.2.0 wrote the map. But with one of three servers on 0.2.0, `verify` reported that the servers disagree about the root, and still did
after the last upgrade. Without the patch, both runs were clean. Diverged replicas are worse than this bug, which loses no entry.

That leaves a format that is switched on only after the last member of 0.2 is gone, and that excludes such members afterwards. It was not built: it changes consensus and the upgrade, and
would still miss every existing map and, with this encoding, sizes within one doubling. A separate object for the size needs no switch, but doubles the objects of a counter, and clients of 0.2 would
not delete it.

**Roots without a size (0.4).** By the proof above, such a root must accept a write with any size. The resulting tree is valid: lookups allow for the largest key, and the next write of a large node splits it.
Only `checkStructure` called it invalid, because it applied its own handle's size. It now applies the format's limit, as the handover does, unless the root states one.
Test: `MapHandoverTest.rootWithoutANodeSizeStaysValidAfterAWriteThroughALargerHandle`.

**What remained in 0.4** was the kind after an import of an export of 0.1 or 0.2. A cached and an uncached map have the same bytes there, and the first write through an uncached handle must be saved for one and
refused for the other. Letting a later write change the kind would not converge with two handles, and clients would keep cached nodes that are no longer invalidated. The result is a refusal that names the stored kind, and no entry is lost.

**Fix in 0.5.** The proof assumes that one of the two handles must be refused. Neither must: reads work through both, because the stored kind decides what a client caches. So a
root that states no size accepts both kinds, as it accepts any size, and the primary logs the write with the stored kind (`MapFootprint.toLoggedWrite`). The kind never changes, servers
of 0.4 apply such an entry, and a map that is already locked works again. A wrong first handle now costs only speed. The commit path gains one lookup of the root's kind in
memory for each cached map. An operator's command to repeat the handover was rejected, since it would have to invalidate every node beside running writers.

**Tests.** `MapHandoverTest.nodesOfALargerHandleAreTakenOver` and `removalOfAStoredKeyAboveTheHandlesLimitIsNotIgnored`;
`UncachedMapOperationsTest.importedMapKeepsItsKindAfterAWriteThroughAWrongHandle`. For the size,
`CommitAdmissionTest.handleWithAnotherNodeSizeIsRefused` and `MapHandoverTest.copiedRootKeepsItsNodeSize`. For the kind,
`MapHandoverTest.rootWithoutAnExportedKindSurvivesAWrongHandle` and `rootWithoutAnExportedKindServesBothHandles`.
