# Bug 1420: a search by time misses a backward step that release 0.4 logged (open)

- **Found by:** a model, as the remainder of [bug 1003](bug-1003-search-assumes-ascending-times.md).
- **Symptom:** A standalone server of 0.4 and its clients ran with a clock that was 2 h ahead, and then with a correct one. After the upgrade, `findTidAt` of a time after the
  correction returns a snapshot from before the fault, without an error. `undo` refuses, since it compares every commit.
- **Cause:** Only format level 4 records the steps. Without the record, a search checks one page of commits after its result.
- **Fix:** None, unless the clients had a correct clock ([bug 1471](bug-1471-search-ignores-client-times.md)). The rise of the level would have to scan the change log on every server, which changes the results of apply. The bug ends when those commits leave
  the change log, after 25 hours by default.
- **Test:** `UnrecordedClockStepTest`, which is expected to fail. It passes if the first commits are at level 4.
