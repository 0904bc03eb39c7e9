# Bug 95: a saved ZODB commit raised a transient error, and was repeated

**Found by** an independent model-written test of the ZODB storage.

**Symptom.** One `manager.run` added 2, when the agent stopped after the commit and the connection held a
persistent class.

**Cause.** Without an agent, the boundary after the commit invalidates every object. A class cannot be a
ghost, so it reloads at once, and that load's `UnavailableError` left `commit()`.

**Fix.** If such a reload fails transiently, the class gets its present state back. The new transaction
can then neither load nor commit, and the next boundary invalidates everything again.

**Failed attempt.** Catching the error at the boundary missed ZODB's own invalidations: the abort of a
changed class raised halfway.

**Cost.** Until then the class's attributes stay readable, possibly stale or with an aborted change (see bug 61).
The boundary waits up to `timeout` for the agent.

**Test.** `test_restarts.py`: `test_saved_commit_does_not_raise_if_a_class_cannot_reload`.
