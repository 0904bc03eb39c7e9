# Bug 67: a time-zone update makes an object unreadable

**Found by** an independent model-written test of the documented limits.

**Symptom.** After a zone's offset for a future date changed, every read of an object with a `ZonedDateTime` at that date threw.

**Cause.** `ZonedDateTime.parse` moves the local time to the current rules. The result no longer printed as the stored text, so the
check for an exact read refused it.

**Failed attempt.** Only Java deserialization can create a `ZonedDateTime` whose offset contradicts its zone. ecbfcb9 built one from the
JDK's serialized form, and the value read back equal. It was undone: the product uses no Java serialization, which `ArchitectureTest`
enforces, and a JVM with a serialization filter would still have failed.

**Fix.** `ZonedText` returns the stored local time and offset, with the offset as the zone, so the instant and index keys made from
those stay right. A weak identity map keeps the stored text, which a write of that instance stores again. No format changed.

**Rejected.** Keeping the instant and the region changes the local time.

**Open.** `getZone` gives the offset, and a value computed from the instance lacks the region. Every public factory validates the
offset against the region's rules, and `ZoneId` is sealed.

**Tests.** `ZoneUpdateTest.offsetOfEarlierRulesIsKept`; expected failure `regionOfEarlierRulesIsKept`.
