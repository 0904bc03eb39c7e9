# Bug 947: a former owner that returned stopped a healthy subscription

- **Found by:** a model's independent test.
- **Symptom:** An owner resumed after a pause longer than `changes.exact_retention`, and every subscriber then failed with
  `SnapshotTooOldException`. After a shorter pause, all changes of the pause were delivered again.
- **Cause:** A replaced owner always rewound the position to its own.
- **Fix:** It stores the OIDs of its unconfirmed handler calls, if there are any, and never moves the position.
  [The design](../subscription-corrections.md) has the options and the cost.
- **Test:** `SubscriptionScheduleTest.aFormerOwnerNeverRewindsThePosition`.
