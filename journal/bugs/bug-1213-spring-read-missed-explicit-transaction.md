# Bug 1213: `database.read` missed a Spring transaction from `getTransaction`

- **Found by:** a model's independent test of bc565ad8, with a server process.
- **Symptom:** Between `getTransaction` and `commit`, two `@Transactional` methods each read a balance with `database.read` and wrote it. Deposits of 10
  and 5 were saved as 5. `database.run` in such a method committed by itself.
- **Cause:** The client knew only the transactions of its own `run` as a thread's current one.
- **Fix:** The manager binds the outer transaction around every method or template callback that joins it.
- **Rejected:** Binding it from `getTransaction` to `commit`. A test that is `@Transactional` and prepares its data with `database.run` follows the manual, and would throw.
- **Cost:** One scoped value for each joining method. Not timed.
- **Test:** `TidemarkAutoConfigurationTest.methodsThatJoinAnExplicitTransactionReadItsWrites`.
