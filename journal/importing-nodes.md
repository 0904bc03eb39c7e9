# Importing the nodes of maps

**Problem.** An export held nodes as plain objects. The first write of each map then waited while `MapHandover` read and rewrote every node on one thread:
12 s and 46 s for the indexes of 100,000 and 400,000 articles, and by extrapolation over 2.6 hours for 160 million nodes. It also doubled the store, and its list
of nodes would have taken 2.6 GB of heap.

The handover exists because apply cannot refuse. A malformed map that the servers own stops all of them, so whoever creates nodes must be verified or trusted.

| Option | Result |
|---|---|
| Import lower nodes with their kind, and verify each map on the primary before the import ends | No rewrite, but a second cold read of every node, two recursive checkers to parallelize, and a commit for each of millions of counters |
| Verify in the importer, with a multiset hash of the edges | Possible for trees in one pass. A run map's check rebuilds each run, and needs random access to the export |
| Trust the role `admin` | The primary does not know a vote's role, and `import` would no longer work with `write` |
| **Trust an import into a database that never held an object, and check a digest** | Chosen. Nodes cost what other objects cost |

**The servers' rule.** A vote may create nodes only if it read-checks an import marker of a protected kind. They accept that marker only while their index has no
entry below the reserved OIDs. Deleted objects keep their entries, so no client of a database in use can get there. The kind also stops a byte-level delete of
the marker, which would put half-imported maps into service.

**The importer's rule.** Exports are meant to be edited, and an editor updates the files' checksums. So each part also has a digest of its nodes alone. If the sum
differs, or the target was written before, the importer creates plain nodes, and the servers verify them as before. The digest guards against mistakes, not forgery:
a forged export can harm only the new database that it fills.

**Result.** After an import of 100,000 indexed articles, the first publication took 0.7 s in a new client and a new server, instead of 12 s.

**`MapHandover` stays.** Stores of 0.1, and those of 0.2 and 0.3 after an import, hold plain maps that nobody has written since. Converting them is the handover.

**Bug 73 stays open for exports of 0.1 and 0.2.** The importer sees the same bytes as the servers, and a cached and an uncached map have equal ones. The kind is only in
the application's handle.

**A mistake that this exposed.** The marker names its export by a hash of the manifest as the importer holds it, with the current format's name. So raising the
format had made an unfinished import of 0.3 impossible to resume. The hash now covers the fields and the name of version 2.

**Tests.** `UncachedMapOperationsTest.importedMapNeedsNoHandover` and `mapOfAnEditedExportIsReadAndThenHandedOver`, for trees and runs;
`TransferTest.onlyAnImportIntoAnUnwrittenDatabaseCreatesNodes` and `applicationCannotPutPartialMapsIntoService`.
