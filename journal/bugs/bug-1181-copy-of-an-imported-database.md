# Bug 1181: a database that had been imported could not be copied

- **Found by:** a model that tested the fix of [bug 703](bug-703-expired-metadata.md).
- **Symptom:** ZODB's copy loop, which wrappers use, raised "The source has reached OID" in every new database. `copyTransactionsFrom` failed
  too, with "Cannot claim OID".
- **Cause:** An import skips 2^28 OIDs for the details, so the site's later objects lie above that gap. The loop did not know the source's highest
  OID, and reserved the same range for its own details. `copyTransactionsFrom` knew it, but reserved its range after the database's first
  commit, when the servers refuse a claim above 2^29.
- **Fix:** Both scan the source, and make any distant claim before the first commit. The storage finds a loop's source on the call stack.
- **Also found:** `copyTransactionsFrom` returned without an error, and without copying anything, if its source was a `FileIterator`. The scan had
  exhausted it. A source that is an iterator is no longer scanned.
- **Remainder:** An incremental copy, or a loop that is not ZODB's, still raised at the source's gap, since the source's new objects had the OIDs
  of the copy's details. They now start [above a second gap](../zodb-oid-gaps.md), and the copy moves its range past them.
- **Cost:** A copy first scans its source for the highest OID. Not timed.
- **Tests:** `test_copy_of_an_imported_database`, `test_source_that_can_be_iterated_only_once`, `test_copy_follows_a_source_past_its_skipped_oids`,
  `test_copy_keeps_its_blobs_where_the_source_has_other_objects`.
