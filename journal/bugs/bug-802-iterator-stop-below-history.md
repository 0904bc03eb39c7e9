# Bug 802: `iterator(stop=T)` omitted objects, and zc.zodbdgc deleted their children

- **Found by:** a model's independent test.
- **Symptom:** With a history shorter than its run, the collector deleted reachable objects.
- **Cause:** The oldest retained state was cut at `stop`, which dropped every object that had changed since.
- **Fix:** Without a `start`, that state is yielded whole. With one it is cut as before, since the next range has the rest.
- **Rejected:** A refusal would end every default run of zc.zodbdgc, whose `stop` is a day or more ago.
- **Replaced:** The caller then got serials above `stop`. See [bug 1151](bug-1151-iterator-passes-its-stop.md) for the present rule.
- **Cost:** A caller got revisions after its `stop`, which became bug 1151.
- **Test:** `check_iterator_with_stop` of the [generic test](../zodb-history-reads.md).
