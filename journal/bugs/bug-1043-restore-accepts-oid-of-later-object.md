# Bug 1043: after `restore --to`, a later object's OID could be written again

- **Found by:** a model's independent test, with real processes.
- **Symptom:** A client that remembered the OID of an object from after the target stored to it. The OID then named another object than in the old cluster.
- **Cause:** The skipped range starts at the backup's last next OID, and every absent OID below it counted as allocated and unused.
- **Fix:** The restore lists the OIDs that the backup creates after the target, as ranges in the checkpoint (`AbandonedOids`). The primary refuses to
  create one. The store gets no version, so no reader changes. An import and a ZODB copy are exempt, since they resume with the same OIDs.
- **Tried and undone (e6498609):** The restore stored a deletion of each such object. Those versions started inside the skipped range of TIDs, which
  caused [bug 1182](bug-1182-history-hangs-after-restore.md).
- **Rejected:** Starting the skipped range after the highest restored OID: clients allocate blocks in advance, so later objects lie below it.
  Refusing every creation below the range: that also refuses a transaction that is open across `member recover`, and OIDs that a program has claimed.
- **Cost:** The restore scans the index of a base that it rewinds. A checkpoint grows by up to 64 KiB. Beyond 4,096 ranges the closest are joined, which
  also refuses the unwritten OIDs between them. A vote makes one binary search for each created object.
- **Limits:** An OID that was allocated before the backup's end, and first written after it, is unknown to the backup. An export omits the ranges.
- **Tests:** `DataCommandsTest.restoreRefusesTheOidsOfObjectsThatWereCreatedAfterItsTarget`, `AbandonedOidsTest`, `test_restore.py`.
