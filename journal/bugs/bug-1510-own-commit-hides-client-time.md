# Bug 1510: a commit of the server hides its clients' times from a search (open)

- **Found by:** a model's independent test of the fix of [bug 1471](bug-1471-search-ignores-client-times.md), with real processes.
- **Symptom:** A standalone server ran with a clock that was 2 h behind, and that run ended with a `gc`. For a true time within the run, `beginAt(instant)`
  returns a later version, and `undo --since` undoes too few commits and exits with 0. `restore --to` refuses the same time.
- **Cause:** `TimeSearch` compares the client's time of only the last commit before its result. The server's own commits have none, so the check passes.
- **Fix:** None; it was found after the last change of the release's code. The search could check the last commit that has a client's time, though a `gc` can
  make more commits than a page holds.
- **Test:** `WrongClockTest.timeOfARunWithASlowClockIsRightOrRefusedAfterACollection`, which is expected to fail.
