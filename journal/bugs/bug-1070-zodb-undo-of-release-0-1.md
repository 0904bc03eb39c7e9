# Bug 1070: after an upgrade from 0.1, ZODB's undo deleted an object that a later transaction had linked

- **Found by:** a model's independent test of the fix of bug 1040, with real processes.
- **Cause:** The fix of bug 1040 covered only Java's undo. ZODB's took the missing record of a commit of 0.1 for "linked nothing".
- **Fix:** The agent lists such a commit's links as unknown, and the undo then reads all objects that it wrote. A storage of 0.4 ignores the
  mark.
- **Remains:** By reading: a link in a later record whose reference list is absent or wrong, as 0.2 and 0.3 could write, is still missed.
- **Cost:** The undo loads every object that such a commit wrote. [Bug 1152](bug-1152-undo-trusts-reference-lists.md) later extended that to
  all commits, which also covers the remainder. Not timed.
- **Test:** `CommitPagesTest`, and `test_undo_reads_the_objects_of_a_commit_without_recorded_links`.
