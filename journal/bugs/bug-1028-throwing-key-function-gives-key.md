# Bug 1028: a key function that throws in Java gave a key

- **Found by:** a model's independent test, on the released programs.
- **Symptom:** `article.author().failedLoginCount() >= 3` was true for a null author, and `deleteAll` deleted that article. [Bug 247](bug-247-key-function-ignored-overrides.md) had left this.
- **Cause:** A condition that is null counts as false, and javac compiles `>=` as "not less".
- **Fix:** The translator collects the condition under which the code dereferences null, and puts a guard around the result. In a multi-valued index, a stream's element has its own guard.
  A guard is an ordinary `IF`, so writers of 0.4 maintain it. A function that propagates the null anyway gets none.
- **Rejected:** Changing the evaluator. Writers of 0.4 would compute other entries, and the stored expression cannot tell `editor.map(Author::name).orElse("a")` from a dereference.
  Refusing unguarded definitions would stop most applications with a condition at their first start of 0.5, for behaviour that the manual of 0.4 stated.
- **Remains:** An index that 0.4 created keeps those keys until it is replaced. Code of 0.4 cannot declare a guarded index. In a multi-valued function, `size` or `isEmpty` of a stream counts without the failed elements.
- **Cost:** A guarded expression has one more condition for each write, and an index of 0.4 needs a new build to get it. Not timed.
- **Tests:** `KeyTranslatorTest.dereferenceOfNullGivesNoKey`, which compares 16 functions with the JVM on 96 records each, and the three after it. They replace `nullOnThePathGivesANullOperandWhereJavaThrows`, which asserted the bug.
