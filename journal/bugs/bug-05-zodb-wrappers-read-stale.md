# Bug 5: ZODB stayed stale behind some storage wrappers

**Found by** an independent model-written test of the ZODB storage.

**Symptom.** Behind `<blobstorage>`, behind an outer wrapper without the storage's interfaces, or behind
a wrapper that iterates over the invalidations, no object in memory was ever invalidated. Two accounts
with a sum of 200 read as 100 and 130.

**Cause.** The storage inspected only the wrapper that had called its `registerDB`. It also took any
iteration over the returned list for ZODB's confirmation, and emptied the list.

**Fix.** `lastTransaction` refuses a call from ZODB's `MVCCAdapter`, whichever wrappers lie in between,
unless the storage is the base of a `DemoStorage`. ZODB passes a storage neither its database nor its
connection, so `callers.py` reads them from the call stack. The invalidations are a plain list, and the
storage applies them to the connection's cache itself (bug 12).

The same test exposed a related fault: a wrapper whose `load` is `ZODB.utils.load_current` read current
revisions instead of the snapshot. A connection's `loadBefore(oid, maxtid)` now reads its snapshot.

**Cost.** Those stacks no longer open. Each changed OID is looked up twice in the connection's cache.

**Tests.** `test_wrappers.py`: `test_unsafe_stack_is_refused`, and
`test_records_are_transformed_once_by_each_wrapper` with `IteratingStorage`.
