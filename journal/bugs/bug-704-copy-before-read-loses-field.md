# Bug 704: old code's copy lost a field if the original was read afterwards

- **Found by:** a model's independent test, on the released programs.
- **Symptom:** Old code inserted a modified copy, and then read the original. The commit was saved, and after the original's deletion no object had the newer field. The other order was refused.
- **Cause:** Only writes after the first unknown field were checked.
- **Fix:** `NewInstances` keeps the types of which the transaction wrote an instance of unknown origin. If it later meets unknown fields of one, the commit is refused.
- **The earlier objection** ([unknown fields](../unknown-fields.md)) was that one late read would refuse a large batch, whose earlier reads are forgotten. So an instance that equals a record of the value that it replaces does not count. That comparison is lazy, and runs once for each 4 MiB of writes.
- **Rejected:** Remembering such types for the process, or in the database. From new code's first write on, old code could insert nothing of that type, which the manual promises.
- **Remains:** A transaction that never meets the original has the inputs of a true insertion.
- **Cost:** An insertion before such a read now needs `clearFields`, as one after it did. [CPU time](../declaration-matching.md#cost).
- **Tests:** `NewInstanceTest.copyBeforeTheReadOfItsOriginalIsRefusedAtTheCommit` and `equalRecordBeforeAReadOfUnknownFieldsIsAccepted`. One line of `insertionsAndUpdatesThatCannotBeCopiesAreSaved` asserted the bug, and now calls `clearFields`.
