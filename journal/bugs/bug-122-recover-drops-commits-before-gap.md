# Bug 122: `member recover` dropped the commits before a missing segment

- **Found by** an independent model-written test of the operator's tools.
- **Symptom.** It exited with 0 and kept none of the 55 commits in the two intact segments before the gap.
- **Cause.** Only the segments after the last gap were linked, so the replay found no entry after the checkpoint.
- **Fix.** An offline inspection that finds such a gap reads the newest run of segments that holds the entry after the checkpoint, if the term
  before that entry is the checkpoint's. The membership still comes from the newest segments.
- **Cost.** None.
- **Test.** `DamagedLogTest.replaysCommandsBeforeMissingSegment`, `replaysNoEarlierSegmentOfAnotherHistory`.
