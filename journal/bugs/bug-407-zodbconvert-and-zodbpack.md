# Bug 407: zodbconvert could not resume a split transaction, and scanned every object first

**Found by** an independent model-written test of the ZODB storage.

**Symptom.** zodbconvert calls `next(destination.iterator())` to test for data. That raised while a transaction was partly saved, so the database stayed out of service.
After an import it scanned all objects, at 55 µs each, during the site's outage. zodbpack's `pack(None, ...)` raised `TypeError`.

**Cause.** The tests imitated zodbconvert without that call.

**Fix.** An iterator without bounds yields its first transaction unread, if the root or the import marker exists. `None` packs to the present.

**Test.** `test_copies.py`: `test_first_transaction_is_yielded_without_a_scan`, `test_split_transaction_is_atomic_and_resumes`.
