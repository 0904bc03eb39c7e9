# Bug 136: `clear` after many lookups was refused for its size

- **Found by** an independent model-written test of the typed layer. No release had it.
- **Symptom.** After 120,000 lookups of 500-byte keys, the commit of a `clear` needed 173.7 MiB, above the limit of a server with a heap of 1 GiB.
- **Cause.** Since the fix of bug 120, the vote of a `clear` or `delete` named every key that was looked up.
- **Fix.** The client reads those keys again as pages, past every cache, and compares their checksums (`MapChanges.verifyLookups`). A mismatch is reported as for a cursor.
- **Cost.** `clear`, `delete` and `buildFromSorted` take at least one round trip for each 4,096 keys or 64 KiB of keys that were looked up in a cached map.
- **Tests.** `MapResetTest`; `MapAccessTest.staleLookupConflictsAfterClearDespiteACorrectSecondRead` and `correctLookupsOfSeveralPagesCommitAfterAClear`.
