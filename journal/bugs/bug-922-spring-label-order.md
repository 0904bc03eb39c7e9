# Bug 922: Spring joined labels in a different order in each JVM

- **Found by:** a model's independent test.
- **Symptom:** Ten processes gave the commits of one method with three labels five or six different labels, so `undo --label` took only some.
- **Cause:** Spring keeps the labels of `@Transactional` in a `Set.of`, whose order varies between JVMs.
- **Fix:** They are sorted. Commits of 0.4 keep their labels.
- **Cost:** A `TreeSet` for each transaction that has a label.
- **Test:** `TransactionOutcomeTest.theOrderOfLabelsDoesNotChangeTheCommitsLabel`.
