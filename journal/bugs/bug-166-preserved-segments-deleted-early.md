# Bug 166: the segments before a log gap were deleted before the store copy ended

- **Found by** a model's reading of the fixes for bugs 147 and 157, and reproduced on a simulated disk. An independent model-written test of disk faults also met it.
- **Symptom.** A member lacked a log segment and started. If its peers were lost during its store copy, `member recover` dropped the intact commits before the gap.
- **Cause.** A member without a checkpoint took the gap for a purge, and reused the earlier files. A member with one linked them into
  `log/damaged/`, but deleted that directory once it was verified, whether or not its copy had ended.
- **Fix.** A start preserves the files of every log that begins after the state. They are deleted only when the member is verified and its
  durable state reaches the beginning of its log.
- **Cost.** A member that has lost its state holds links to its segments until its copy ends, and replaces its two spare files.
- **Tests.** `DamagedLogTest.memberWithoutCheckpointPreservesTheSegmentsBeforeAGap` and `verifiedMemberKeepsPreservedSegmentsUntilItsStoreCopyEnds`
  fail without the fix.
