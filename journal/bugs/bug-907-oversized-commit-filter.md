# Bug 907: an oversized `CommitFilter` disconnected its client in a loop

- **Found by:** a model's independent test.
- **Symptom:** A filter of 5,000 OIDs from the record's constructor made the server close the connection. The client sent it again for 10 s, and its other threads stalled.
- **Cause:** Only the `with` methods and the decoder had the limits.
- **Fix:** The constructor has them. A client's name above the 16 KiB of a string is refused at `connect`, and a query of an outcome ends at `PERMISSION_DENIED` instead of repeating it until `commitTimeout`.
- **Cost:** None beyond the constructor's checks.
- **Tests:** `CommitFilterTest` and `InputLimitsTest`.
