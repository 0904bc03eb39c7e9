# Bug 999: Spring's interceptor can throw an earlier attempt's exception

- **Found by:** a model's reading of Spring 7.1's source.
- **Symptom:** A method throws a checked exception, which commits by default. The commit conflicts, and the next attempt returns normally
  and is saved. Under an interceptor that the application configured itself, the caller still got the first attempt's exception.
- **Cause:** `TransactionAspectSupport` keeps that exception in a local variable across the manager's attempts. `RepeatableInvocations`
  corrects this, but wrapped only the advisor of `@EnableTransactionManagement`.
- **Fix, in part:** It wraps a `TransactionInterceptor` in every advisor bean whose advice can be replaced.
- **Where it cannot be replaced,** under AspectJ weaving and `TransactionAttributeSourceAdvisor`, the starter wraps the source of the rules.
  Spring asks `rollbackOn` before it keeps an exception, so `ObservedRules` knows of it, and rolls back a later attempt that returns normally.
  Attempts that all throw, or all return, are retried as before. The test calls Spring as the aspect does, without a weaver.
- **Remains:** Proxies outside the context. The manual names the rollback rule
  that excludes the fault there. A returned failed `Future` rolls back without Spring's `MethodRollbackEvent`; the outcome is right.
- **Later:** [Bugs 1210 and 1211](bug-1210-spring-retry-skipped-inner-advice.md) replace this for all proxies.
- **Rejected, without a prototype:** The manager sees only that the callback returned null, as every `void` method does, so refusing such
  retries would end them for all those methods. Clearing Spring's variable needs reflection on a lambda's captured fields.
- **Cost:** None for the default configuration.
- **Test:** `TidemarkAutoConfigurationTest.anApplicationsOwnAdvisorThrowsNoExceptionOfAnEarlierAttempt` and
  `aWovenAspectThrowsOnlyTheExceptionOfTheSavedAttempt`.
