# Bug 8: a query's check missed a change of a long included value

**Found by** an independent model-written test of typed objects.

**Symptom.** A transaction called `checkCurrent` and `listIncluded` on an index query. Another changed an included value of more
than 480 bytes, and both committed. With shorter values the first one conflicted.

**Cause.** An entry stores no bytes for a long or null included value. A write compared the stored bytes, found the entry
unchanged and wrote no key, so the range check had nothing to conflict with.

**Fix.** `MemberEntries` compares the whole encoded value, and writes the entry if that differs.

**Cost.** Such a change writes the member's entries in that index, as a change of a short value does. Stored entries and checksums
are unchanged. A writer of version 0.2 still causes no conflict.

**Test.** `IndexedCollectionTest.queryCheckConflictsWithChangeOfIncludedValueThatIsNotStored`.
