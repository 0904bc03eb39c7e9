# Bug 1212: a slow cache disk blocked the event loop in a slot's first handshake

- **Found by:** a model's independent test. For a database's first cluster it was new since release 0.4.
- **Symptom:** While a new slot's syncs took 6 s, another client of the JVM needed 12 s for a commit, and `connect()` could time out.
- **Cause:** `LineageRecord` wrote and synced the cluster's ID on the session's scheduler, so that the file precedes any use of the cluster.
- **Fix:** The cache's background queue writes it, ahead of any later checkpoint. The client catches up meanwhile, but takes no lease until the
  write has ended. `connect()` waits for that as it waits for the opening of the cache. A failed write is repeated at a reconnection, without a wait.
- **Cost:** A new slot's `connect()` needs one more ping.
- **Test:** `FirstCatchUpTest.connectWaitsUntilABackgroundThreadHasStoredTheClusterId`.
