# Bug 785: `buildMemberCount` with another ICU4J dropped the word index

- **Found by:** a model's independent test, on the released programs.
- **Symptom:** One process with another ICU4J started. Every other process could then neither search nor write the collection.
- **Cause:** `buildMemberCount` and `buildIndex` first started any rebuild that their process needed, and finished only their own part.
- **Fix:** Both return without a write if their work is complete, and are otherwise refused. Only `rebuildIndexes` replaces an index that another process can use.
- **Failed first:** Removing the rebuild from both broke two tests: for a collection of 0.2 or 0.3, `buildIndex` is a documented way to upgrade. No process can use its indexes, so that stays.
- **Remains:** Processes of 0.4 still do this, also to a word index that 0.5 created.
- **Cost:** After a change of ICU4J, the application must call `rebuildIndexes` itself; it is an upgrade step.
- **Test:** `IndexRebuildTest.onlyARebuildReplacesTheIndexOfAnotherTokenizer`.
