# Bug 770: one object with four particular bytes made every `gc` refuse

- **Found by:** a model's independent test of release 0.4.
- **Symptom:** A reachable object without references that starts with `00 54 4d 5a` was refused as an imported ZODB record, in a database without ZODB.
- **Cause:** `Marker` inferred the type from the application's bytes alone.
- **Fix:** The header counts only if the database has ZODB's state, or has had an import and the header is followed by the start of a pickle or of a
  wrapper's record. The second case covers the imports of 0.2 and 0.3, which stored no state.
- **Same mistake (bug 1025):** `Marker` took any commit labelled `tidemark references` or `tidemark gc` for Tidemark's own, and a ZODB description can be
  such a label. It now also requires empty metadata, which no such ZODB transaction has.
- **Cost:** None on the path of a load or commit.
- **Tests:** `CollectionGuardsTest.headerInADatabaseWithoutZodbIsOrdinaryData`, and `ReachabilityTest` for the labels. The test of corrected lists in
  `GarbageCollectionTest` expected the refusal without ZODB, and now stores a state.
