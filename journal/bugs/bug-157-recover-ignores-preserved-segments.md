# Bug 157: after a start, `member recover` dropped the commits before a missing segment

- **Found by** an independent model-written test of the log's recovery.
- **Symptom.** The only surviving member lacked a segment after its checkpoint, and started once before `member recover`.
  The recovery kept 5 of 205 saved commits, against 133 to 136 without that start.
- **Cause.** The start links the segments before the gap into `log/damaged/` ([bug 147](bug-147-log-gap-starts-verified.md)), and its next write deletes them from `log/`.
  The replay ([bug 122](bug-122-recover-drops-commits-before-gap.md)) listed only `log/`.
- **Fix.** The replay takes the newest linked segments that begin at or before the checkpoint, from `log/` or one directory in `log/damaged/`. It still checks the checkpoint's term.
  The same case now keeps 137 commits, with and without the start.
- **Rejected.** Merging the directories: a lost segment's sequence number can be reused, which could link two histories.
- **Limit.** A member without any checkpoint preserved no segments, until the fix for [bug 166](bug-166-preserved-segments-deleted-early.md).
- **Cost.** An offline read of a log with a gap also reads the headers of the preserved files.
- **Tests.** `DamagedLogTest.replaysPreservedSegmentsBeforeMissingSegment` and `replaysPreservedSegmentsIfTheLogDirectoryRetainsOnlyOne`.
