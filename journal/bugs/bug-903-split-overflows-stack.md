# Bug 903: a `split` overflowed the stack, and its member could not be deleted

- **Found by:** a model's independent test, on the released programs.
- **Symptom:** With `split("(,|\\s)+")` and 30,000 spaces, the build, `set` and `delete` threw `StackOverflowError`.
- **Cause:** The JDK's matcher recurses for each repetition of a group that it may have to undo.
- **Fix:** A repetition at the end of the pattern is never undone, so it is evaluated as possessive, which is a loop with the same result. That also repairs stored indexes.
  A declaration that repeats a group, or `\R`, elsewhere is refused. If a stored definition of 0.4 still overflows, the error names the index and the member, and `dropIndex` ends it.
- **Rejected:** Refusing every repeated group breaks the common patterns. RE2J has another syntax and another `\s`, so it could not share an index with writers of 0.4.
  Treating an overflow as "no entries" would leave those that a process with a larger stack had stored.
- **Remains:** Backtracking without recursion: `\s*,` is quadratic in a run of spaces.
- **Cost:** Some patterns that 0.4 accepted are refused; it is an upgrade step. The first rule refused too many ([bug
  1090](bug-1090-split-refuses-counted-group.md)).
- **Tests:** `KeyTranslatorTest.splitNeedsNoStackThatGrowsWithTheText`; `SplitPatternsTest` compares 3,000 generated patterns with `String.split`.
