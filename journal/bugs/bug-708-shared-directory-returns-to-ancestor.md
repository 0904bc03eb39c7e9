# Bug 708: a client with a shared cache directory returned to a superseded cluster

- **Found by:** a model's independent test of release 0.4, with server processes.
- **Symptom:** A client followed a restore, and got the other slot at its next start. It committed to the old server.
- **Cause:** The fix of bug 227 kept the ancestors in each slot, read only its own, and did not sync.
- **Fix:** A starting client reads the files of all slots, and they are synced ([cache-identity.md](../cache-identity.md)).
- **Cost:** One sync at a slot's first connection to each cluster.
- **Test:** `CacheDirectoryIdentityTest`, with `ANCESTOR`.
