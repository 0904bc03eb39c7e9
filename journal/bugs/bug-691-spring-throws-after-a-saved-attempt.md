# Bug 691: a saved `@Transactional` method threw the exception of an earlier attempt

- **Found by** an independent model-written test, with a Spring application and a paused server process.
- **Symptom.** The first attempt threw a checked exception and conflicted, the second met an outage, and the third returned and was saved. The caller got the first one's exception, in 2 of 2 runs. Without the outage it got the result.
- **Cause.** Spring's interceptor keeps the last exception that allowed a commit. The starter recognized only the last exception of any kind as outdated.
- **Fix.** It remembers the exceptions of all attempts.
- **Test.** `TidemarkAutoConfigurationTest.aSavedAttemptThrowsNoExceptionOfAnyEarlierAttempt`.
