# Bug 690: a `@Transactional` method that returned a failed future was committed

- **Found by** an independent model-written test, with a Spring application and a server process.
- **Symptom.** A method wrote, and returned `CompletableFuture.failedFuture` of a runtime exception, as `@Async` methods do. The write was saved in 2 of 2 runs. Through an ordinary transaction manager it was rolled back.
- **Cause.** Spring's interceptor examines a returned future only for managers that take no callback, and the retries need the callback.
- **Fix.** The manager applies the method's rollback rules to a future that has failed or is cancelled.
- **Test.** `TidemarkAutoConfigurationTest.theRollbackRulesApplyToAReturnedFuture`.
