# Bug 1092: a search with about 32 character pairs cannot be intersected (open)

- **Found by:** a model's independent test of this release's fixes, with real processes.
- **Cause:** `Words.getQueryKeys`, from the fix of bug 719, may use all 32 terms of a query, and leaves none for `intersect`.
- **Next:** Choose between pairs and words once all terms are known.
- **Test:** `known-bugs/cases/JapaneseSearchWithFilterThrows.java`, an expected failure.
