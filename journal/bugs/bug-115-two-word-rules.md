# Bug 115: versions 0.2 and 0.3 used different `Words` in one index

**Found by** an independent model-written test of the fix of bug 76. No release had it.

**Symptom.** After 0.3 had repaired an index, a client of 0.2.0 inserted "a1" U+20E3 "b". A query of 0.3 found one of the two
members with that text. A query of 0.2.0 did not find the repaired member.

**Cause.** The fix of bug 76 changed a rule that is a part of the stored format, and nothing stopped clients with the earlier one.

**Fix.** That fix is undone, so [bug 76](bug-76-enclosing-marks.md) stayed open until the rules got [a version](../word-rules.md). With it, writers and `splitText` queries of all
versions agree. The verification of bug 1 again reads only headers.

**Rejected.** A stored index that 0.2 does not declare stops its writes, but not its wrong queries. Another signature stops both, but
the first process of 0.3 would then make `openCollection` fail in all older ones, with no way back.

**Test.** `WordsTest.versionIdentifiesTheKeysOfAllCharacters`. `LegacyWordsTest`
was removed with the repair that it tested.
