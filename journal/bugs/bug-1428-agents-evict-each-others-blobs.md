# Bug 1428: agents that share a blob directory evict each other's files (open)

- **Found by:** a model's reading of release 0.4, and then shown by a test.
- **Symptom:** A file that one agent has just served disappears within the promised 10 minutes. Opening the path of `committed()` then raises. No wrong bytes are
  served or saved ([bug 700](bug-700-partial-working-copy.md)).
- **Cause:** Agents of one user with one cache directory have the same default blob directory. Each takes over all its files at the start, and knows only its own requests.
- **Fix:** None. Each agent could lock a directory of its own, as the client's cache does with its slots.
- **Workaround:** A `--blob-directory` for each agent.
- **Test:** `BlobCacheTest.keepsAFileThatAnotherAgentHasRecentlyServed`, which is expected to fail.
