# Bug 15: after an import, a dangling reference led to an unrelated new object

**Found by** independent model-written tests of the operator's commands and of the ZODB storage.

**Symptom.** A new object got the OID of one that the source had deleted, and an imported reference read it.

**Cause.** Neither import carried deletions over. With `tidemark import`, a client kept an OID block that it
had taken before the import's claim. `tidemark-zodb import` claimed only up to the highest live OID.

**Fix.** Both imports delete the OIDs of missing targets, and the ZODB import also those that the file has
deleted. A deletion is permanent, so this holds even for an OID that an application allocated earlier.
A client also drops its OID block when the import marker changes, which protects references that an
export does not list. Refusing every target that has issued OIDs would also refuse the repetition of an
import that stopped just after its claim.

That left an unlisted reference, whose target's OID an application got from `allocateOids` before the import
and created after it. An export has no record of that deletion, so `tidemark import` now also deletes every OID
that the target had issued and the export lacks. Its own claim must not count: it creates the marker first, which
suspends allocations, stores the target's next OID in it, and claims afterwards.

**Cost.** One tombstone for each such OID, and one comparison for each invalidation in a client. A target that needs
more than 2^24 such tombstones is refused.

**Tests.** `TransferTest.clientDropsTheOidBlockThatItTookBeforeTheImport` and
`danglingReferenceNeverResolvesToAnOidAllocatedBeforeTheImport`, `unlistedReferenceNeverResolvesToAnOidAllocatedBeforeTheImport`,
`resumedImportDeletesOnlyTheOidsAllocatedBeforeItsFirstRun`; `test_transfer.py`:
`test_oid_of_a_deleted_object_is_not_issued_again`, `test_dangling_references_stay_dangling_and_writable`.
