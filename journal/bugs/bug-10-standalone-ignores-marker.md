# Bug 10: a standalone server started without commits that its marker had counted

- **Found by** an independent model-written test of the limits that the documents admitted.
- **Symptom.** After its last record and that record's parity were zeroed, or its directory was replaced by an older copy, a standalone
  server started, served without acknowledged commits, and issued their OIDs again.
- **Cause.** `DurableLog.isComplete` consulted the marker only if a part of a further write was visible. 74980ab had relaxed it,
  because the torture test rolls back a standalone server's disk.
- **Fix.** A standalone server refuses any log that ends before the marker's count, whatever its incarnation, also a directory that was
  never started. `member recover` continues from such a disk, and skips OIDs.
- **Failed attempt.** Any marker of the database counted as evidence. A copy that ran in another directory could then have kept
  the original from starting. Now only the directory that made the writes counts.
- **Tests.** `DivergedHistoryTest.standaloneServerRefusesALogThatEndsBeforeItsMarker` fails without the fix.
- **Tests that expected the bug.** `LastRecordTest` now expects the refusal, and the start after a reboot. `DamagedLogTest` writes a new log
  for each case instead of rolling one back. The torture test, the simulation and `test_restarts.py` check that clients detect a rollback;
  they now clear the marker, as a reboot does, and keep their assertions.
- **Cost.** A deliberate rollback without a reboot needs `member recover`. No format changes.
- **Limit.** A reboot clears the marker. An old disk then equals that of a server that has been off since the copy was made.
