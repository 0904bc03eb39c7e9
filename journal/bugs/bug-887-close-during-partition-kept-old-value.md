# Bug 887: a replaced subscriber that closed during a partition left an old value

- **Found by:** a model's independent test.
- **Symptom:** After a partition longer than `retryTimeout`, `close` returned normally, and the old value that its handler had written stayed.
- **Cause:** Once closed, the subscription ended at the first failure of its last write.
- **Fix:** It retries that write while its client is open, and `close` throws if it returns before.
  [The design](../subscription-corrections.md) has the options and the cost.
- **Test:** `aCloseDuringAPartitionRecordsTheLastCallAfterwards` and `aCloseThatCannotRecordTheLastCallThrows` in `SubscriptionScheduleTest`.
