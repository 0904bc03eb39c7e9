# Bug 718: a restarted client accepted a history that lacked its own saved commit

- **Found by:** a model's independent test of release 0.4, with server processes.
- **Symptom:** After a rollback of a standalone server it logged a warning, discarded its cache, and with it the only evidence.
- **Cause:** `DIVERGED` stopped only a client that had been verified in its process.
- **Fix:** It also stops one whose directory has a checkpoint of that cluster at a lost position
  ([cache-identity.md](../cache-identity.md)).
- **Cost:** After an accepted rollback, every client needs an empty directory.
- **Remains:** A killed client's evidence ends at its last checkpoint.
- **Test:** `CacheDirectoryIdentityTest`, with `ROLLED_BACK_SERVER`, and `HistoryIdentityTest.restartedClientRefusesAnOldCopyOfTheData`,
  which replaces a test of the old behaviour.
