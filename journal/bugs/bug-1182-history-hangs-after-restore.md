# Bug 1182: after `restore --to`, ZODB's `history()` of a later object never returned

- **Found by:** a model's independent test, with real processes. It was a regression of the fix of [bug 1043](bug-1043-restore-accepts-oid-of-later-object.md), and never released.
- **Symptom:** `history` and `loadSerial` of an object that was created after the target looped without end, also once a copy had stored it again.
  `iterator(start)` yielded a transaction of deletions that never happened.
- **Cause:** That fix stored deletions at a TID inside the range that a restore skips. `findEquivalentTid` maps every TID of the range to the new
  cluster's start, so a read just before such a deletion returned the deletion again.
- **Fix:** That fix of 1043 was undone. Its successor stores no version.
- **Rejected without a try:** Hiding such a version in the agent. It would end these loops, but leave the iterator and every other reader that assumes an empty range.
- **Cost:** Bug 1043 was open again until its second fix.
- **Test:** `test_restore.py`.
