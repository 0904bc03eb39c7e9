# Bug 783: an index build downloaded large members hundreds of times

- **Found by:** a model's independent test.
- **Symptom:** `buildIndex` on 419 MiB of members had downloaded 12.3 GiB after 17 s, and had not ended.
- **Cause:** `loadVersionPrefix` requested all its OIDs, expanded each reply, and dropped what exceeded the limit. It also spent the limit in the order of arrival, not of the OIDs.
  `updateAll`, `deleteAll`, `checkIndexes`, `migrateTypes`, undo, scans, feeds and `countByKey` use it too.
- **Fix:** `PrefixLoader` learns the stored sizes first, and expands only what it returns ([design](../work-bounded-by-bytes.md#loading-a-prefix)). The reproduction downloads 422 MiB in 1.8 s.
  `listIncluded` now also loads the members of long included values by prefixes.
- **Cost:** A request for the sizes before a batch of over 64 misses. A build of tiny members took about a quarter longer; [the
  design](../work-bounded-by-bytes.md#bulk-loads) has the times.
- **Tests:** `BulkShapesTest` and `PrefixLoaderTest`.
