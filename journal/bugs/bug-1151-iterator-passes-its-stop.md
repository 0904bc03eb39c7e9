# Bug 1151: `iterator(stop=T)` yielded transactions after `T`

- **Found by:** a model that read the fix of [bug 802](bug-802-iterator-stop-below-history.md). It reproduced at once after a pack.
- **Symptom:** A copy up to a point in time got later revisions, and no error.
- **Cause:** That fix yielded the oldest retained state whole, so that zc.zodbdgc would miss no object.
- **Fix:** A bound is met or refused. Without a `start`, a later serial in that state raises `ReadConflictError` before anything is yielded.
  The exception is an object that the same storage's last complete iterator with a `start` has yielded. That is the first pass of zc.zodbdgc,
  which therefore works after a pack, and raises only if a change during its run has expired.
- **Unchanged:** With a `start`, the state is cut at `stop`, since the next range has the rest.
- **Cost:** Some calls that returned now raise. The storage remembers the objects of its last iterator with a `start`. Not timed.
- **Tests:** `test_iterator_yields_nothing_after_its_stop`. `check_iterator_with_stop` now requires the exact state.
