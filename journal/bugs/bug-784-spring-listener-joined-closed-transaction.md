# Bug 784: Spring's listeners joined the closed transaction

- **Found by:** a model's independent test.
- **Symptom:** A `@TransactionalEventListener` that called a `readOnly` or `NOT_SUPPORTED` method threw. Spring only logs that, so the
  caller saw success and the side effect was lost. `database.run` was refused in an `AFTER_ROLLBACK` listener.
- **Cause:** The transaction stayed bound to the thread until Spring's cleanup, which follows the listeners. The listeners also run inside
  the client's `run`, which refused a nested `run` unless its commit was saved.
- **Fix:** A decided transaction is not current. The holder unbinds itself in the first `afterCommit` hook, in `doRollback`, and in a
  synchronization of the highest precedence, because Spring calls no rollback after an `UnexpectedRollbackException`. It then calls
  `InternalTransaction.endAttempt`, which permits `run`.
- **Rejected:** Permitting `run` after any abort. An ordinary body may abort, call `run`, and then throw an exception that repeats it.
- **Remains:** An `AFTER_ROLLBACK` listener runs while its attempt's reservation, if any, is still held. By reading, a write of the same
  objects there waits for the reservation to expire.
- **Cost:** See [bug 940](bug-940-spring-saved-rollback-only-transaction.md).
- **Test:** `TransactionOutcomeTest.aCallbackAfterAnyOutcomeHasNoCurrentTransaction`.
