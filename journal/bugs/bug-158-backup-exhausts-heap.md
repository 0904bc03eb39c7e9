# Bug 158: `backup` exhausted its heap at a long reference list

- **Found by** a model's search for the mistake of [bug 154](bug-154-verify-exhausts-heap.md) elsewhere.
- **Symptom.** With `-Xmx256m`, an incremental run ended with `OutOfMemoryError` at one object of 30 million references, which takes 29 MiB.
- **Cause.** `ArchivedObject` held the list as a `long[]` of eight times that size. `restore` also reserved 10 bytes for each reference to encode it.
- **Fix.** `ReferenceList` keeps the varints, and streams them to and from the CBOR array. The files are unchanged.
- **Unchanged.** Both commands hold a whole commit in memory. `export`, `import` and `inspect` use the client's API, whose lists are arrays,
  so they need as much heap as an application that loads or stores the object.
- **Cost.** One more pass over each list; not measured.
- **Tests.** `SmallHeapTest.backupAndRestoreTransferALongReferenceList` fails without the fix. `ReferenceListTest` compares the encodings.
