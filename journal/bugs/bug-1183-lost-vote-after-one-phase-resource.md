# Bug 1183: a lost vote saved a one-phase resource and neither database

- **Found by:** a model's independent test of the fix of [bug 41](bug-41-zodb-waits.md), with real processes.
- **Symptom:** A transaction writes two databases, and a resource that sorts last and commits in `tpc_vote`. The first database's vote is lost, and its repetition
  waits for over 1 s. The storage released the second vote, a competitor committed there, and `tpc_finish` raised `FinishFailedError`.
- **Cause:** The storage counted only earlier `tpc_finish` calls as commits of other resources. The call stack does not show what a vote did.
- **Fix:** It releases the later votes only if every resource is ZODB's, and none that precedes it has written. Otherwise it finishes them.
- **Same mistake:** An earlier connection without a write counted as committed, so a conflict in the first database left the second one saved.
- **Cost:** If an unknown resource has not committed after all, and the first database then conflicts, the second is saved where nothing was.
  The storage gets the same calls in both cases.
- **Tests:** `test_lock_order.py`, with the kinds `one-phase` and `unchanged`. The test of the release now loses its vote without a further resource.
