# Bug 923: under Spring, the slow log named the starter

- **Found by:** a model's independent test.
- **Symptom:** Each slow `@Transactional` method was logged at `TidemarkTransactionManager.execute`, and a job's transactions at `ParallelLoop` or "an unknown caller".
- **Cause:** The log took the first frame outside two of the library's packages. A proxy's stack does not hold the method once it has returned, and a worker's stack holds no application frame.
- **Fix:** `TransactionCaller` omits the frames of all library packages and of Spring. The starter and the workers of a job declare their caller, and an application frame inside that call still comes first.
- **Failed try:** `TransactionDefinition.getName` is null for a manager with callbacks. The attribute's descriptor has the method.
- **Cost:** One scoped value for each annotated method that starts a transaction, and one stack walk for each step of a job. Not timed.
- **Tests:** `SlowTransactionLogTest`, `BatchWorkersTest`.
