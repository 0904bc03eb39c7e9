# Bug 61: ZODB reads objects in its memory while it is disconnected (open)

**Found by** an independent model-written test of the known limits. Four seconds after the agent had ended, an open transaction read an
object that Python already held. The value was that of its snapshot, so it was not wrong, but P5 promises a refusal.

**No storage can refuse it.** `persistent` reads the attribute of a loaded object without a call to its connection or storage. So between
two such reads the storage runs only in another thread or a signal handler, at an arbitrary line of the application. All that it can do
there is to turn objects into ghosts.

**Tried, and failed.** `cacheMinimize`, which spares changed objects, was called between the two statements of the usual
`item.tags.append(tag); item._p_changed = True`. The commit succeeded without the tag. That would trade a correct read for a lost write.

**Partial fixes.** Each transaction boundary without a lease already turns every object into a ghost. Doing the same after a failed load has
the loss above, since a load can occur between those statements. Refusing in `__getattribute__` would need a change of every
application class, or of `persistent`.

**Test.** `test_failure_model.py`. Since 0.4 this is a limit of the failure model.
