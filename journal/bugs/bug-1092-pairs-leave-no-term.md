# Bug 1092: a search with about 32 character pairs could not be intersected

- **Found by:** a model's independent test of this release's fixes, with real processes.
- **Symptom:** `intersect` threw `IllegalArgumentException` for a search of seven Japanese words, which worked in 0.4.
- **Cause:** `Words.getQueryKeys`, from the fix of bug 719, could use all 32 terms of a query, and left none for `intersect`.
- **Fix:** `SelectionChoice` keeps both forms of a query, and takes the words once the pairs and all other terms exceed 32. The order of the
  calls does not change the choice.
- **Rejected:** Reserving some terms only moves the limit. Dropping pairs would find texts that lack the word.
- **Cost:** Such a query searches whole words, as in 0.4, and so can miss a name inside a longer word.
- **Test:** `WordSearchTest.intersectionLooksUpPairsOnlyIfAllItsTermsFit`.
