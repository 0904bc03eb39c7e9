# Bug 179: `export` needed more heap for a long reference list than in 0.2

- **Found by** an independent model-written test of the fix of [bug 158](bug-158-backup-exhausts-heap.md), which introduced it.
- **Symptom.** With `-Xmx256m`, `export` ended with `OutOfMemoryError` at an object with 9 million references of 5 bytes each.
- **Cause.** `ArchivedObject` encoded the client's `long[]` into a buffer that grew by doubling, and then copied that buffer.
  An incremental `backup` used the same encoder.
- **Fix.** `export` wraps the array without a copy. `backup` computes the size first, and allocates once.
- **Unchanged.** `restore` and `import` read a list only once, so they use the growing buffer.
- **Cost.** One more pass over each list in `backup`; not measured.
- **Tests.** `ReferenceListTest.exportedObjectDoesNotCopyItsReferences` and `encodingAllocatesOnlyTheVarints` fail without the fix.
