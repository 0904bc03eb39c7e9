# Bug 744: an incomplete store copy blocked a verified majority for good

- **Found by:** a model's independent test of release 0.4, with server processes.
- **Symptom:** A voter was copying the primary's store when the primary failed. The third voter was elected, and nothing committed. The receiver logged
  "The source is at index 168, behind the incomplete copy at 169" four times a second.
- **Cause:** The receiver waits for a source that is behind its incomplete copy, to keep what it has. This source held entry 169, but could commit it only
  with the receiver's acknowledgment, which follows the copy.
- **Fix:** The receiver waits only while a source advances. After 40 refused attempts without a higher index, which take at least 10 s, it discards the incomplete
  copy (`SourceStallDetector`). Nothing was acknowledged on the strength of that copy, so this is always safe. It also covers survivors of a recovery with such copies.
- **Rejected:** Reporting the copy's index to the source as committed, which would be a second commit rule beside Raft's. A timer, which would also
  count the time in which no source answers, and discard hours of work at the first reply of a source that is about to catch up.
- **Cost:** In this situation the copy starts over from the receiver's own state, and the cluster waits for it.
- **Test:** `StoreDownloadTest.waitsForSourceBehindIncompleteCopyOnlyWhileItAdvances`.
