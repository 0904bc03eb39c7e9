# Bug 76: `Words` splits at enclosing marks (open)

**Found by** an independent model-written test of typed objects.

**Symptom.** A word with a mark of the Unicode category Me, such as U+20E3, gives two keys. The manual counted every combining
mark as a part of a word. A query that uses `splitText` finds the text; `createKey` of the whole word does not.

**Cause.** `Words.isWordCharacter` omits `ENCLOSING_MARK`.

**Failed attempt.** 9b89ba51 changed the rule, and the first `openCollection` rewrote the affected members. That caused
[bug 115](bug-115-two-word-rules.md), and was undone.

**Why it stays.** Two promises of 0.2 contradict each other: the rule counts all combining marks, and it never changes.
- Applications may store the keys themselves, in a sorted set for example. No repair can find those.
- A rule for each index does not help a query that splits its own text, which does not know the index.
- Clients of 0.2 would have to lose queries as well as writes, in every collection: any function may call `Words` for some member.

A migration reaches only declared indexes, so the first point holds with any format. Two variants fail too:
- Returning the whole word beside its parts makes a query for all keys of `splitText` miss the texts that 0.2 indexed.
- Throwing in `createKey` at such a word breaks programs that split text themselves, for which that key is correct.

A correction needs a second tokenizer under a new name.

**Test.** Expected failure: `WordsTest.enclosingMarkIsPartOfAWord`.
