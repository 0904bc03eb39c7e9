# Bug 120: the check for a faulty cache missed a read before `clear`, and two reads that differ

- **Found by** an independent model-written test of the clients, which injected a stale `NodeCache`.
- **Symptom.** A transaction read 1 instead of 50 and saved 2, with `cacheFaultCount=0`, if it cleared the map in between or read the key again after an eviction.
- **Cause.** Only an `UPDATE` sent its reads, and only one for each key. A clear conflicts with writes after the snapshot, but that says nothing about a stale read.
- **Fix.** The vote names every distinct result at each key that the commit overwrites. A key was read as absent if more
  cursors passed it than returned it. Cursors keep no keys, and a vote cannot name a key that a stale leaf omits. So `clear` and `delete` read the scanned intervals
  again as pages, past every cache, and compare a sum of hashes. After a mismatch the vote names two checksums for one key, and the primary reports the fault.
- **Rejected.** A checksum for each interval in the vote needs no second read, but changes the log's format, which 0.2 must read during a rolling upgrade.
- **Cost.** `clear`, `delete` and `buildFromSorted` transfer again what the transaction's cursors have read of that map, with at least one round trip for each
  disjoint interval. Lookups are compared likewise (bug 136). No format changes. Not measured.
- **Tests.** `MapAccessTest`: `staleLookupConflictsAfterClearOrDelete`, `staleScanConflictsAfterClear`, `staleIntersectionConflictsAfterClear`,
  `staleScanConflictsDespiteACorrectSecondRead`; against false alarms, `correctReadsAroundAClearCommit` and `correctScansOfSeveralPagesCommitAfterAClear`.
