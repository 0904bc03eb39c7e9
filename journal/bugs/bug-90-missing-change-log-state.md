# Bug 90: a refused start deleted the change log

- **Found by** a model's reading of the code, and reproduced by an independent model-written test of the operator's tools.
- **Symptom.** A restored standalone server without `changes/state` deleted every segment, and said that nothing was changed.
- **Cause and fix.** See [bug 34](bug-34-unreadable-block.md): segments without a state file are now damage.
- **Test.** `FileChangeLogTest.missingStateFileIsDamageAndDeletesNoSegment`.
- **Cost.** None.
