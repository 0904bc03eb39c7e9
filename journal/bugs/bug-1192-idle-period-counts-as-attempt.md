# Bug 1192: an idle period counted as a part of a retry

- **Found by** a model's test of [plain retries](../plain-retries.md), before their release. On a quiet database, two unrelated transactions
  of 20 ms on different threads, 1.8 s apart, conflicted on the same 8 objects. Another client's write then waited 3.7 s.
- **Cause.** The backoff was measured in TIDs, so a period without commits counted as none. The hold was twice the time since the
  first conflict, which included that period.
- **Fix.** For a local attempt, the backoff is the time from the conflict to its start, and the hold comes from its own duration. The write takes 0.01 s.
- **Cost:** A worker sends one more notification before the vote of a transaction of 8 or more objects. Not timed.
- **Tests.** `PlainRetryTest.longBackoffWithoutCommitsBetweenThreadsReservesNothing` and `holdOfAnUnownedReservationExcludesTheBackoff`.
- **Through the agent,** which did not see when a worker's transaction begins, the write still waited 3.1 s. A worker now sends the age of a transaction of 8 or more objects
  before its vote, and the same rule applies. `PlainRetryTest.remoteAttemptReservesOnlyIfItBeganSoonAfterTheConflict` covers the rule, and `test_retries.py` the message.
