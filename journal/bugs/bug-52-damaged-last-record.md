# Bug 52: a standalone server dropped a damaged, acknowledged last record after a reboot

- **Found by:** an independent model-written test of the documented limits.
- **Symptom:** After a power loss and the loss of a sector and its parity, the server ran without its last commit.
- **Cause:** Such a record equals a torn write byte for byte. Only the disk marker, which a reboot clears, knew that it had been complete.
- **Fix:** After each record, a standalone server saves the log's write counter in `state`, and only then acknowledges. A start refuses a log that ends below it.
  The record is still dropped if the newer block of `state` is lost as well.
- **Failed attempt:** The first version took the last byte of a 0.1 block for the new field, and could not open it. `FormatFixturesTest` showed that.
- **Cost:** Two synchronous writes for each batch of commits on a standalone server, where there was one. Replicated clusters pay nothing. `state` has one more trailing field.
- **Test:** `LastRecordTest.refusesAcknowledgedRecordThatLostASectorAndItsParityAfterReboot`. `dropsTornWriteThatExceedsTheParity` damaged an acknowledged record,
  and so expected the bug; it now also has the `state` of a write that never completed.
