# Bug 209: `export` retained the reference lists of earlier objects

- **Found by** an independent model-written test of the fix of [bug 179](bug-179-export-copies-references.md).
- **Symptom.** With `-Xmx256m`, `export` ended with `OutOfMemoryError` at two objects of 9 million references, which 0.2 exports. Twelve of
  4 million failed in both releases.
- **Cause.** `loadVersion` copies each list for the transaction's read-ahead, which keeps up to 16. The CBOR generator kept the previous list too.
- **Fix.** `export` uses `loadVersions`, which has no read-ahead, and gives the generator no value.
- **Unchanged.** The one object in memory takes 8 bytes for each reference, because the client returns an array. 28 million references
  exhaust `-Xmx256m` in 0.2 and now. Avoiding that needs a new method of the client; the manual states the size.
- **Cost.** None.
- **Tests.** `SmallHeapTest.exportRetainsOneReferenceListAtATime` and `ReferenceListTest.generatorContextDoesNotReferToTheList` fail without the fix.
