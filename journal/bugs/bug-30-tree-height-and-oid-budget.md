# Bug 30: one writer stops the servers with a high tree, or uses up the OIDs

**Found by** independent model-written tests of commits and of the documented limits.

**How it showed.** A client stored a tree of level 64 as plain objects. A put split its root, and after a restart the next put
ended the server at every replay. Another client allocated all OIDs above the highest claim in 10 s, and nobody could create an object again.

**Cause.** The handover accepted every level that `NodeCodec` decodes, which left no room for a split. Only single allocations were limited.

**Fix.** The handover refuses levels above 40, and `NodeCodec` reads up to 128, so old logs replay. `OidBudget` limits the OIDs that are
allocated without creating objects, for ordinary blocks and for larger ones apart. By its rates, the last quarter of the OIDs
now lasts 97 days of such allocations under one primary.

**Cost.** An index lookup for each new or blindly written object. Beyond 2^28 unused OIDs, allocations wait. The budget is the
cluster's, so a client that keeps requesting small blocks delays the creates of others for as long as it does.

**Tests.** `CommitAdmissionTest`: `treeAboveLevel40IsNotTakenOver`, `rootOfLevel65ThatVersion02StoredIsReadable` and
`unusedAllocationsAreLimitedWhileOthersCreateObjects`.
