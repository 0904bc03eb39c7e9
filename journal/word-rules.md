# Word rules

**Problem.** `Words` lowered the case of runs of the JDK's letters. A query in NFC missed 404 of 554 words of a Vietnamese text, and `système`
in NFD found 0 of 237. Turkish and Greek capitals, `ß`, soft hyphens (bug 237) and enclosing marks ([76](bugs/bug-76-enclosing-marks.md)) missed too. A word of more
than 64 characters was only a hash, so `startingWith` omitted it (229). The keys followed the JDK's Unicode version, and `toLowerCase` is
quadratic in a word of capital sigmas.

**Decision.** A run of letters, digits, marks and invisible characters is divided by ICU4J's word iterator if it has a script without spaces. Each word
is then folded with NFKC_Casefold. ASCII words keep their keys and their path. A long key keeps 64 characters before its hash. `Words.VERSION` names the
rules and the ICU4J release, so that an index can store it: what made [bug 115](bugs/bug-115-two-word-rules.md) was two rules in one index.

| Option | Result |
|---|---|
| UAX #29 for the whole text | Keeps `it's`, `3.14` and `a_b` whole, so searches for `it` that work today would miss |
| Folding before splitting | `Tide™` becomes `tidetm`, and the Thai vowel U+0E33 decomposes into a sequence that the dictionary lacks |
| The JDK's `Normalizer` and `BreakIterator` | No case folding and no Chinese dictionary, and each JDK update could change the keys |
| Bigrams for Chinese and Japanese | Independent of context, but a query needs positions, which the index does not store |
| Unicode's default for `İ` and `ı` | `İlan` misses `ilan`, and `IŞIK` misses `ışık`. Merging the three letters finds `kır` for `kir`, but misses nothing |
| A hash of the character data as the version | The dictionaries have no API, and nearly every ICU release has a new Unicode version anyway |

**Two traps in the library.**
- Normalization sorts consecutive marks by insertion, which is quadratic. Marks beyond 30 in a row are ignored. The count skips invisible characters, because folding removes them.
- The word iterator has state that the whole process shares. `ー東京` gave two words in a new JVM, and one after any iterator had seen `〱〱`: a character without a
  dictionary marks its whole script, here Common, as unhandled. So two application servers could compute different keys. The first guess, that the
  dictionary only had to be loaded, was wrong. `UnicodeWords` now causes the final state at its start. 30,000 random texts then gave equal keys after three different histories.

**Cost.** ICU4J adds 15 MB to a client's class path; ASCII text loads none of its data. CPU time of `writeKeys` on a busy machine, three alternating runs:

| Text | 0.3 | Now |
|---|---|---|
| ASCII, ns a word | 16, 13, 19 | 16, 14, 15 |
| An accent in every fifth word | 22, 17, 20 | 83, 108, 130 |
| Cyrillic | 103, 109, 99 | 276, 307, 506 |
| One word of 20,000 sigmas, ms | 18,291, 5,234, 18,995 | 19, 27, 29 |

Runs of 200,000 characters of 18 kinds (marks, Han, kana, Thai, Hangul) took at most 271 ms each, and 0.7 to 5 times the time of 50,000.

**Tests.** `WordsTest`. Its checksum of the keys of all characters fails if the rules change without the version.
