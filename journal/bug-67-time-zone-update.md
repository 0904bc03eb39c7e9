# Bug 67: a time-zone update makes an object unreadable

**Found by** an independent model-written test of the documented limits.

**Symptom.** After a zone's offset for a future date changed, every read of an object with a `ZonedDateTime` at that date threw.

**Cause.** `ZonedDateTime.parse` moves the local time to the current rules. The result no longer printed as the stored text, so the
check for an exact read refused it.

**Failed attempt.** Only Java deserialization can create a `ZonedDateTime` whose offset contradicts its zone. ecbfcb9 built one from the
JDK's serialized form, and the value read back equal. It was undone: the product uses no Java serialization, which `ArchitectureTest`
enforces, and a JVM with a serialization filter would still have failed.

**Rejected.** Keeping the instant and the zone changes the local time; keeping the instant and the offset loses the zone. Either
gives a value that was not stored, which the next write saves, and which no longer matches an index's checksum.

**Open.** The read throws and loses nothing. The expected failure is `ZoneUpdateTest`.
