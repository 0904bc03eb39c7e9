# Bug 21: the check for a faulty cache missed keys that cursors had read

- **Found by** an independent model-written test of the known limits, which injected a stale `NodeCache`.
- **Symptom.** A scan found a key absent in an outdated leaf, and its insert overwrote the real entry.
- **Cause.** The vote named checksums only for the first 262,144 entries that range cursors returned: none for absent keys, later entries or intersections.
- **Fix.** `ScannedEntries` keeps a 62-bit key hash and the checksum of every scanned entry, and the leaves that intersections read.
  Each written key inside a scanned interval or such a leaf is sent with its checksum, or as absent. A hash collision can only cause a needless conflict.
- **Rejected.** Reading the written keys again at the vote bounds the memory, but passes if the faulty entry has been evicted meanwhile.
- **Cost.** A writing transaction keeps 12 bytes per scanned entry, without a bound, and up to 4 MiB of leaves per map. The primary
  looks up the additional keys. Not measured.
- **Tests.** `MapAccessTest.keyThatAStaleLeafOmitsIsNotOverwritten`, `ScannedEntriesTest`.
