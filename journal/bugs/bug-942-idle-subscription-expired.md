# Bug 942: an idle subscription expired beside a running subscriber

- **Found by:** a model's independent test.
- **Symptom:** The owner was killed and restarted in an idle database. After `changes.exact_retention`, the first commit was never delivered.
- **Cause:** Only an owner committed an idle position, and a standby took over only after a commit of an application.
- **Fix:** A standby also takes over after 11 minutes without a write. A subscriber that runs for less than that would never count so far,
  so a write is also due once the commits after the position span 11 minutes. The commit that opens a subscription supplies the time.
- **Failed first:** The second rule's test moved the server's wall clock forward, which did not trigger the rule. It now uses short ticks.
- **Cost:** One takeover in an idle database. See [the design](../subscription-corrections.md).
- **Test:** `aStandbyAdvancesTheIdlePositionOfADeadOwner` and `subscribersThatRunForLessThanTheIdleIntervalAdvanceItToo` in
  `SubscriptionScheduleTest`.
