# Bug 67: a time-zone update made an object unreadable

**Found by** an independent model-written test of the documented limits.

**Symptom.** After a zone's offset for a future date changed, every read of an object with a `ZonedDateTime` at that date threw.

**Cause.** `ZonedDateTime.parse` moves the local time to the current rules. The result no longer printed as the stored text, so the
check for an exact read refused it.

**Fix.** `ZonedDateTimeText` returns the stored local time, offset and zone. Only deserialization can create that value, so it is
built from the JDK's documented serialized form. Stored data supplies numbers and a valid zone ID, never a class name.

**Rejected.** Keeping the instant and the zone changes the local time; keeping the instant and the offset loses the zone. Either
gives a value that was not stored, which the next write saves, and which no longer matches an index's checksum.

**Cost.** One small deserialization for each such value. No format changed.

**Test.** `ZoneUpdateTest`.
