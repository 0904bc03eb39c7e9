# Bug 76: `Words` splits at enclosing marks (open)

**Found by** an independent model-written test of typed objects.

**Symptom.** A word with a mark of the Unicode category Me, such as U+20E3, gives two keys. The manual counted every combining
mark as a part of a word.

**Cause.** `Words.isWordCharacter` omits `ENCLOSING_MARK`.

**Why it stays.** Each member stores a checksum of its keys. With another rule, a member that has such a mark could be neither
written nor deleted. A rule for each index does not help a function that filters `Words` itself, or a query that splits its own
text: neither knows the index. A correction needs a second tokenizer under a new name.

**Test.** Expected failure: `WordsTest.enclosingMarkIsPartOfAWord`.
