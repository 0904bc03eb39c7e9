# Bug 62: with the default settings, an open snapshot pinned nothing

- **Found by** independent model-written tests of the client, of storage and of operations.
- **Symptom.** An open transaction got `SnapshotTooOldException` as soon as its snapshot was older than `history.retention`.
- **Cause.** `HorizonPolicy` and the client counted `history.max_snapshot_age` (6 h) from now, not from the end of the retention (25 h).
- **Fix.** A pin is honoured up to the retention plus that age, and the welcome carries the sum. Under disk pressure the age is added to the shortened retention, and an expired pin does not stop the shortening.
- **Cost.** Up to 6 h more history on disk. A transaction that is never closed is reported for 31 h instead of 6.
- **Test.** `HorizonPolicyTest.pinHoldsItsVersionsForMaxSnapshotAgeBeyondTheRetention`.
