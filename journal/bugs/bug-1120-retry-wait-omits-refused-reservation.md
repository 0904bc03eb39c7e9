# Bug 1120: `retryWait` omitted the wait for a refused reservation

- **Found by** a model's [time table](../time-table.md) on separate machines. No wait accounted for 38% of the slowest hot node updates.
- **Cause.** `TransactionRunner` measured the wait from the last failure, and a refused reservation was a later failure.
- **Fix.** A failure between two attempts adds the time since the previous failure to `retryWait`.
- **Cost:** None beyond one more sum for each failure between attempts.
- **Test.** `PlainRetryTest.retryWaitIncludesARefusedReservation`.
