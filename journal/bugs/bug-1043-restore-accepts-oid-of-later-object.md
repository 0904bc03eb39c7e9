# Bug 1043: after `restore --to`, a later object's OID can be written again (open)

- **Found by:** a model's independent test, with real processes.
- **Symptom:** A client that remembered the OID of an object from after the target stored to it. The OID then named another object than in the old cluster.
- **Cause:** The skipped range starts at the backup's last next OID, and every absent OID below it counts as allocated and unused.
- **Tried and undone (e6498609):** The restore stored a deletion of each object that the backup has after the target. Those versions started
  inside the skipped range of TIDs, which caused [bug 1182](bug-1182-history-hangs-after-restore.md). A next try must keep that range free of versions.
- **Rejected:** Starting the skipped range after the highest restored OID: clients allocate blocks in advance, so later objects lie below it.
  Refusing every creation below the range: that also refuses a transaction that is open across `member recover`, and a resumed copy of claimed OIDs.
- **Limit of any such fix:** An OID that was allocated before the backup's end, and first written after it, is unknown to the backup.
- **Test:** `known-bugs/cases/RestoreAcceptsOidOfLaterObject.java`, expected to fail.
