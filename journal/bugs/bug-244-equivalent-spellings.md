# Bug 244: word search missed three equivalent spellings

**Found by** an independent model-written test, which compared the keys of every character in four contexts with those of its normalization forms and cases.

| Text | Missed by the query | Cause |
|---|---|---|
| `⼈⼝`, as Kangxi radicals, which text from PDF files often has | `人口` | A radical is a symbol, so it had no key |
| `ทำงาน` | The same with U+0E4D U+0E32 for U+0E33, which is its NFKC | Both fold to one key, but the dictionary knows only one, and divided the other |
| `كتــاب` | `كتاب` | The tatweel only stretches a word, but is a letter |

**Fix.** The text that the dictionary divides has Han characters for radicals, and the composed vowel of Thai and Lao. The tatweel is ignored like a soft
hyphen. `Words.VERSION` starts with 3.

**Rejected: NFKC before splitting.** 1,086 symbols have other keys after it, and most must stay separators: `Tide™` would become `tidetm`, and a footnote's `tide²` `tide2`.
So `CO₂` does not match `CO2`. The manual said that the normalization form is ignored, and now says which differences are.

**No fault found** in NFC, NFD and both cases of all characters, except the mark U+0345, nor in 289 compounds of half-width katakana.

**Tests.** `WordsTest.equivalentSpellingsAreDividedAlike`.
