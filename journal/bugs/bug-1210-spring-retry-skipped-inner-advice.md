# Bugs 1210 and 1211: a Spring retry saved a part of a transaction, or reported another attempt

- **Found by:** a model's independent test of bc565ad8, with a server process and four proxy configurations.
- **Symptom:** After one conflict, a sale was saved without the audit entry that an inner advice writes (1210). Or the caller got the
  first attempt's checked exception although the second was saved (1211). It took a `BeanNameAutoProxyCreator`, a
  `TransactionProxyFactoryBean` or a `TransactionAttributeSourceAdvisor`.
- **Cause:** Spring's invocation keeps its position in the chain of advice, so a second `proceed` goes straight to the method. The fix of
  999 wrapped the interceptor only in advisor beans, and retried the others anyway.
- **Fix:** `RepeatableProxies` wraps the interceptor in every proxy that is a bean. Before a second attempt, the manager checks on the stack
  that the interceptor is wrapped, and otherwise throws `ConcurrencyFailureException`. So an unknown configuration fails closed.
- **Failed try (1301):** The first version examined only the outermost proxy, so one inside another lost its retries. Another model's test found that.
- **Rejected:** Replacing `TransactionInterceptor` beans by a subclass. It misses the private one of `TransactionProxyFactoryBean`, and breaks
  the injection of an application's own subclass.
- **Cost:** One stack walk for each retry; not timed. Frozen and opaque proxies, and those outside the context, lose their retries.
- **Test:** `ProxyRetryTest`. It replaces the half of an earlier test that expected a refusal under `TransactionAttributeSourceAdvisor`.
