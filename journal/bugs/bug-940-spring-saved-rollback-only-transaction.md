# Bug 940: Spring saved half of a transaction, and reported a rollback

- **Found by:** a model's independent test.
- **Symptom:** A `BEFORE_COMMIT` listener caught the failure of a `@Transactional` method that had debited one account. The debit was
  saved, the caller got `UnexpectedRollbackException`, and `AFTER_ROLLBACK` listeners ran. A timeout that expired in such a listener, and
  `setRollbackOnly()` on the outer status there, were ignored.
- **Cause:** Spring decides to roll back before it calls the listeners. Afterwards it calls `doCommit`, and only then throws.
- **Fix:** Marking the holder as rollback-only dooms the client's transaction, so no later path can commit it. The timeout and the outer
  status are checked in a `beforeCommit` hook that `doCommit` adds, after Spring's listeners and the application's hooks.
- **The same mistake elsewhere:** After any `TransactionException`, such as a timeout, Spring told listeners that the outcome was unknown.
  With `rollbackOnCommitFailure` it now asks `doRollback`, which throws only if something may be saved. An `afterCommit` callback whose
  own transaction failed passed its `UnexpectedRollbackException` to the caller of the saved one; that is now wrapped in "The commit was saved".
- **Rejected:** A check at the start of `doCommit`. The client's `beforeCommit` hooks run later, and can call a `@Transactional` bean too.
- **Cost:** Two hooks and one synchronization for each Spring transaction, and no round trip. Not timed. After an unknown outcome Spring
  logs "Commit exception overridden by rollback exception".
- **Test:** `TransactionOutcomeTest`, which compares the exception, the listeners' status and the database for every callback, action and outcome.
