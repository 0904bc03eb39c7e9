# Bug 802: `iterator(stop=T)` omitted objects, and zc.zodbdgc deleted their children

- **Found by:** a model's independent test.
- **Symptom:** With a history shorter than its run, the collector deleted reachable objects.
- **Cause:** The oldest retained state was cut at `stop`, which dropped every object that had changed since.
- **Fix:** Without a `start`, that state is yielded whole. With one it is cut as before, since the next range has the rest.
- **Rejected:** A refusal would end every default run of zc.zodbdgc, whose `stop` is a day or more ago.
- **Remains:** The caller gets serials above `stop`. References that existed only in expired revisions are invisible, so by reasoning a
  reference that moves between two databases during such a run can still be missed.
- **Test:** `check_iterator_with_stop` of the [generic test](../zodb-history-reads.md).
