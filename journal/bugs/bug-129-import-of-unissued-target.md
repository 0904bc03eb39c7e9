# Bug 129: an import did not reserve a missing target above the export's OIDs

- **Found by** an independent model-written test of the operator's commands.
- **Symptom.** A later, unrelated object got the OID that an imported dangling reference named.
- **Cause.** The import claimed and deleted only OIDs that the source had issued.
- **Fix.** It claims up to the highest missing target, as `tidemark-zodb import` does. An unissued target in the last quarter stays
  unreserved, since claiming it could leave no OIDs for new objects.
- **Test.** `TransferTest.missingTargetThatTheSourceHadNotIssuedIsDeleted`.
- **Cost.** The target skips the OIDs below such a reference.
- **Limit.** The manual states the exception for the last quarter. Such a reference is kept and counted as promised, and the source had not reserved its OID either.
