# Bug 1043: after `restore --to`, a later object's OID could be written again

- **Found by:** a model's independent test, with real processes.
- **Symptom:** A client that remembered the OID of an object from after the target stored to it. The OID then named another object than in the old cluster.
- **Cause:** The skipped range starts at the backup's last next OID, and every absent OID below it counts as allocated and unused.
- **Fix:** `LaterObjects` collects the OIDs that the base and the increments wrote after the target, and stores a deletion of each that the
  target lacks. The root stays writable, and so do the objects of an import that is unfinished at the target.
- **Rejected:** Starting the skipped range after the highest restored OID: clients allocate blocks in advance, so later objects lie below it.
  Refusing every creation below the range: that also refuses a transaction that is open across `member recover`, and a resumed copy of claimed OIDs.
- **Remains:** An OID that was allocated before the backup's end, and first written after it, is unknown to the backup. It is never allocated
  again, but an explicit write of it is accepted. So is one whose only record is in a damaged increment.
- **Cost:** A restore to an earlier TID writes a deletion for each later object, and lists the index once more if it rewinds a base.
- **Test:** `DataCommandsTest.restoreRefusesTheOidsOfObjectsThatWereCreatedAfterItsTarget`.
