# Bug 76: `Words` splits at enclosing marks

**Found by** an independent model-written test of typed objects.

**Symptom.** A word with a mark of the Unicode category Me, such as U+20E3, gives two keys. The manual counted every combining
mark as a part of a word.

**Cause.** `Words.isWordCharacter` omits `ENCLOSING_MARK`.

**Fix.** An enclosing mark is a part of a word. If a member's checksum does not match, its functions run again with the old rule
bound in a `ScopedValue`, which also reaches a function that filters `Words`. So a write removes exactly the stored entries. The
verification of bug 1 finds such members, and the first `openCollection` rewrites them.

**Cost.** That verification now decodes each member and runs its functions, and covers only declared indexes. Clients of 0.2 cannot
write a repaired member, and what they write after the repair has the old keys until its next write.

**Tests.** `WordsTest.enclosingMarkIsPartOfAWord` and `LegacyWordsTest`.
