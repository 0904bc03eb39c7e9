# Bug 116: a `ZonedDateTime` was read without its region

**Found by** an independent model-written test of the fix of bug 67. No release had it.

**Symptom.** After a time-zone update, two elements of a set that differed only in their region decoded as equal, and the read threw
with the wrong cause. A single value was returned without an error, although it did not equal the stored one. A value computed from it,
as by `plusDays`, was stored without the region.

**Cause.** The fix of bug 67 replaced a contradicted zone with the stored offset.

**Fix.** It is undone. Such a read throws, and names the cause and the remedy.

**Cost.** The object is unreadable with that declaration, as in 0.2: [bug 67](bug-67-time-zone-update.md).

**Tests.** `ZoneUpdateTest.contradictedTimeIsNotReadAsAnotherValue` and `keysThatDifferOnlyInTheirRegionAreNotReadAsEqual`.
