# Bug 121: a refused start overwrote intact log segments

- **Found by** an independent model-written test of the operator's tools.
- **Symptom.** With a middle segment missing, a standalone server's start was refused, but only after it had overwritten an earlier segment.
  With the file put back, 0 of 110 commits could be recovered.
- **Cause.** The segments before a gap count as spare files. Only `OfflineLog` checked that the linked segments reach back to the checkpoint.
- **Fix.** `DurableLog.isComplete` has that check, for both, so the refusal precedes every write.
- **Unchanged.** A member of a replicated cluster cannot tell such a gap from a purge. It copies the state from a peer, and reuses the files.
- **Cost.** None.
- **Test.** `DamagedLogTest.standaloneServerRefusesMissingSegmentAndChangesNoFile`.
