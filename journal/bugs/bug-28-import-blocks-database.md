# Bug 28: an import that could not finish left the database out of service

**Found by** independent model-written tests of the operator's commands and of the ZODB storage.

**Symptom.** Every repetition failed, and every load and commit was refused. The triggers were an OID that
the target had deleted or a restore had skipped, eight parts with 48 MiB objects on a 512 MiB heap, and a
`Data.fs` with a reference above 2^40.

**Cause.** These conditions surfaced only after the marker was stored, and no failure removed it.

**Fix.**
- `tidemark import` first reads every record, and compares the OIDs with the target's tombstones and gaps.
  `tidemark-zodb import` votes on its OIDs and aborts, unless the target has never issued one.
- A refused import deletes its marker if no object is newer than it, also a marker that 0.2.0 left. Loads
  are refused and the change log may have expired, so the TIDs come from the conflict of a read check.
  The deletion's vote excludes batches in flight. Behind a partial state the marker stays: serving that
  state would be a wrong answer, and the export holds all of its objects.
- `ExportReader` charges each part's largest batch to a sixteenth of the heap.
- The ZODB storage omits a reference above 2^40 from the reference list, where dangling ones are accepted.

**Cost.** An import parses the export once more, and lists the target's OIDs once more.

**Tests.** `TransferTest`: `databaseThatHasDeletedAnExportedOidIsRefusedAndStaysInService`,
`refusedImportDeletesItsEarlierMarkerIfNothingFollowedIt`, `refusedImportKeepsTheMarkerOfAPartialState`,
`partsAboveTheMemoryBudgetAreReadOneAtATime`. `test_transfer.py`:
`test_dangling_references_stay_dangling_and_writable`,
`test_database_that_has_deleted_an_oid_is_refused_and_stays_in_service`.
