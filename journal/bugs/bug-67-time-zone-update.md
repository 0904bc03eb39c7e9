# Bug 67: a time-zone update made an object unreadable

**Found by** an independent model-written test of the documented limits.

**Symptom.** After a zone's offset for a future date changed, every read of an object with a `ZonedDateTime` at that date throws.

**Cause.** `ZonedDateTime.parse` moves the local time to the current rules, so the result is not the stored value.

**Failed attempts.**
- ecbfcb9 built the instance from the JDK's serialized form, and it read back equal. It was undone: the product uses no Java
  serialization, which `ArchitectureTest` enforces, and a JVM with a serialization filter would still have failed.
- 9b89ba51 returned the stored local time with the offset as its zone. That was a wrong answer in place of an error
  ([bug 116](bug-116-zone-replaced-by-offset.md)), and was undone.

**Why a `ZonedDateTime` must throw.** A read must give an equal value or an error. An equal value has the stored local time, offset and zone ID. Every
public factory validates the offset against the zone's rules, `ZoneId` is sealed, and a provider cannot register an ID twice. So only
deserialization creates one.

A format change does not help: the stored text is already complete, and the obstacle is the construction of the Java value. The private constructor needs
`--add-opens` in the application's JVM, or the deprecated `Unsafe`. Refusing future dates at the write would break programs of 0.2, and updates also correct past offsets.

**Fix.** `ZonedTimestamp` holds the local time, the offset and the zone's ID as text, and consults the rules only when the application asks for one of the two
resolutions. It has the stored text of a `ZonedDateTime`, so changing the component is the whole remedy, which the error names. A `ZoneId` component would not do:
a server with an older database cannot create the ID of a new zone, which was a second way to the same failure.

**Test.** `ZoneUpdateTest`.
