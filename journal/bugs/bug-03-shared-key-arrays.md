# Bug 3: the map API kept the caller's arrays

- **Found by** an independent model-written test of commits.
- **Symptom.** A program that encoded each key into one array lost writes, got another key's entry from a lookup, and missed
  serializable conflicts.
- **Cause.** `MapChanges` and `StoredEntries` kept the arguments, also as keys of their tree maps. They also kept the entries
  that they returned, and a cursor kept its bounds and the last returned key.
- **Fix.** The public methods of `MapReader` and `MapWriter` copy every argument and every returned entry; the layers below may share them.
  `noteReferences` and `loadVersion` had the same mistake with the list that read-ahead keeps. The other calls already copied.
  A `TreeNode` given to a `NodeCache` or to `checkStructure`'s visitor stays shared and read-only.
- **Cost.** One copy per key or entry, and per noted reference list. Not measured.
- **Tests.** `MapAccessTest.writesCopyTheirArguments`, `readsShareNoArrayWithTheCaller` and `checksCopyTheirKeys`.
