# Bug 707: a restarted client overwrote another database at its addresses

- **Found by:** a model's independent test of release 0.4, with server processes.
- **Symptom:** Another database had taken the three ports. The client started with its cache directory, and committed there.
- **Cause:** A majority of the addresses overrode the cache's database.
- **Fix:** A cache directory names its database, as `ID@` does ([cache-identity.md](../cache-identity.md)).
- **Cost:** After a new `init` or an import at the same addresses, a client needs an empty directory or `ID@`.
- **Test:** `CacheDirectoryIdentityTest`, with `OTHER_DATABASE`.
