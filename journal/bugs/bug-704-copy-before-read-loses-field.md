# Bug 704: old code's copy lost a field if the original was read afterwards

- **Found by:** a model's independent test, on the released programs.
- **Symptom:** Old code inserted a modified copy, and then read the original. The commit was saved, and after the original's deletion no object had the newer field. The other order was refused.
- **Cause:** Only writes after the first unknown field were checked.
- **Fix:** `NewInstances` keeps the types of which the transaction wrote an instance of unknown origin. If it later meets unknown fields of one, the commit is refused.
- **The earlier objection** ([unknown fields](../unknown-fields.md)) was that one late read would refuse a large batch, whose earlier reads are forgotten. So an instance that equals a record of the value that it replaces does not count. That comparison is lazy, and runs once for each 4 MiB of writes.
- **Rejected:** Remembering such types for the process, or in the database. From new code's first write on, old code could insert nothing of that type, which the manual promises.
- **Remains, and no fix is possible:** Take two histories of old code on one database, whose article A has a newer field. In the first, a user
  edits the title of A in a form, and a request inserts `new Article("b")`. In the second, the user types "b" into an empty form. The process that
  inserts makes the same calls with equal arguments, and need not be the one that read A. So the client and the servers do the same in both. Copying
  the field is wrong in the second, and A is not even named. Refusing is a refusal of every insertion by old code, which is promised to work
  beside new code. A later deletion of A is the same call in both histories too, so it cannot be refused either.
- **Also rejected, without a prototype:** Refusing an instance that shares a component, by identity, with a record that has unknown fields. It
  misses the original case, whose only component is a new string, and refuses a new article that takes its author from an old one.
- **Cost:** An insertion before such a read now needs `clearFields`, as one after it did. [CPU time](../declaration-matching.md#cost).
- **Tests:** `NewInstanceTest.copyBeforeTheReadOfItsOriginalIsRefusedAtTheCommit` and `equalRecordBeforeAReadOfUnknownFieldsIsAccepted`. One line of `insertionsAndUpdatesThatCannotBeCopiesAreSaved` asserted the bug, and now calls `clearFields`. Expected failure: `copyWhoseTransactionNeverMeetsItsOriginalKeepsTheFieldOrIsRefused`.
