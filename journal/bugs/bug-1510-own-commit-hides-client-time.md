# Bug 1510: a commit of the server hides its clients' times from a search

- **Found by:** a model's independent test of the fix of [bug 1471](bug-1471-search-ignores-client-times.md), with real processes.
- **Symptom:** A standalone server ran with a clock that was 2 h behind, and that run ended with a `gc`. For a true time within the run, `beginAt(instant)`
  returns a later version, and `undo --since` undoes too few commits and exits with 0. `restore --to` refuses the same time.
- **Cause:** `TimeSearch` compares the client's time of only the last commit before its result. The server's own commits have none, so the check passes.
- **Fix:** On both sides of its result, the search passes the server's own commits and checks the nearest one of a client. An own commit has no client name,
  or the label of the access policy. Passing every commit without a client's time would read the whole log of a replicated cluster, which records none.
- **Cost:** No request while a client's commit is next to the result. Otherwise the search reads the server's consecutive commits. Not timed.
- **Test:** `WrongClockTest.timeOfARunWithASlowClockIsRightOrRefusedAfterACollection`, which failed before the fix.
