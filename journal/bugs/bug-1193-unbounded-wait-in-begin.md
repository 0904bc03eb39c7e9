# Bug 1193: an unrelated `begin` waited for another client's reservation

- **Found by** a model's test of [plain retries](../plain-retries.md), before their release. Two successive requests of a thread conflicted on one
  object and were not retried. The third only read another object, and waited 6 s in `begin` while another client held the first.
- **Cause.** The hold of an implicit reservation had a limit, but the wait for its grant had none. The same was true of the wait in a failing `commit`.
- **Fix.** The wait has the hold's limit, twice the last attempt plus 100 ms. The client then withdraws the request and continues without
  a reservation. The read takes 0.12 s. A retry loop requests another reservation after its next conflict.
- **Cost:** A retry behind a long queue lost its position, which became [bug 1262](bug-1262-retry-never-passes-a-long-queue.md).
- **Tests.** `PlainRetryTest.beginWaitsForTheGrantAtMostTwiceTheLastAttemptPlus100Milliseconds`,
  `failingVoteWaitsForTheGrantAtMost100MillisecondsAfterAnInstantAttempt` and `loopReservesAgainAfterAGrantTimeout`.
