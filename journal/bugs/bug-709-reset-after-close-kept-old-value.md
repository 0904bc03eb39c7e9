# Bug 709: a reset after a close left an old value in a subscription's target

- **Found by:** a model's independent test.
- **Symptom:** A slow handler overwrote a scan's value, its owner closed, and `resetSubscription` skipped the change that would correct it.
- **Cause:** Only a running owner limited the position of a reset.
- **Fix:** The reset limits it, from the record at the scan's snapshot. [The design](../subscription-corrections.md) has the options and the cost.
- **Test:** `SubscriptionScheduleTest.aResetAfterACloseCorrectsAHandlerThatRanDuringTheScan`, and the random schedules there.
