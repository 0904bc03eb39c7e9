# Bug 1190: a fixed pool of threads was refused as overloaded

- **Found by:** a model's independent test of the [overload control](../overload-control.md). No release had the bug.
- **Symptom:** 200 platform threads served requests in a closed loop, and 1 in 100 updated one object in 20 ms. In 12 s, 119 to 214 calls of `run` threw "The client is overloaded", beside about 530 saved.
- **Cause:** The threads joined the queue of reservations one by one, which started the limit. Only a thread that had held a reservation was exempt, and most had not. The same held for the first miss in a pool with a warm cache.
- **Fix:** No limiter refuses a thread that began its first transaction at least 2 s earlier. A limit needs longer to start. The case then saved 620 and 635 updates, and none failed.
- **Rejected:** Exempting every thread that has ended a transaction. A request that starts with a cached read, or retries a refusal, would escape the limit.
- **Cost:** One read of the clock for each transaction, not timed. A request that is older than 2 s is no longer refused in its next attempt.
- **Tests:** `OverloadedClientTest.firstReservationOfAPooledThreadIsRequested` and `firstMissOfAPooledThreadIsNotRefused`. The second replaces `threadThatHasOnlyUsedTheCacheIsRefused`, which asserted the bug;
  `newThreadThatHasOnlyUsedTheCacheIsRefused` keeps its check for a new thread.
