# Bug 76: `Words` split at enclosing marks

**Found by** an independent model-written test of typed objects.

**Symptom.** A word with a mark of the Unicode category Me, such as U+20E3, gave two keys. The manual counted every combining
mark as a part of a word. A query that used `splitText` found the text; `createKey` of the whole word did not.

**Cause.** `Words.isWordCharacter` omitted `ENCLOSING_MARK`.

**Failed attempt.** 9b89ba51 changed the rule, and the first `openCollection` rewrote the affected members. That caused
[bug 115](bug-115-two-word-rules.md), and was undone: clients of 0.2 kept the earlier rule. Two variants fail too:
- Returning the whole word beside its parts makes a query for all keys of `splitText` miss the texts that 0.2 indexed.
- Throwing in `createKey` at such a word breaks programs that split text themselves, for which that key is correct.

**Fix.** [New rules with a version](../word-rules.md), now that older clients are refused and indexes are rebuilt. An application that stored
keys itself, in a sorted set for example, must compute them again; no migration can find those.

**Test.** `WordsTest.enclosingMarkIsPartOfAWord`.
