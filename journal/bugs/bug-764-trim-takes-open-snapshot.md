# Bug 764: a trim took the versions of an open snapshot

- **Found by:** a model's independent test of release 0.4.
- **Symptom:** After `beginAt` of a past TID and one successful read, another client trimmed the history. The next read threw `SnapshotTooOldException`.
- **Cause:** The pin reached the primary only with the next ping, the session group's next tick and the next barrier: up to about 1.5 s later.
- **Fix:** `beginAt` returns once the primary has the pin. Unless the last answered ping already covers the TID, it sends an urgent one and waits for
  the pong, which follows a barrier. The server adds a ping's pin to its group before it requests that barrier. This covers a trim, the shortening
  under disk pressure and the ordinary horizon alike.
- **Rejected:** A trim that waits for a round of reports. It misses a snapshot that opens during the wait, and the other two causes. A pin at the first
  load misses reads from the cache.
- **Cost:** One barrier round for a `beginAt` below the client's confirmed pin. One at the watermark, or at or above an open snapshot, takes none.
- **Remains:** The single past reads inside an undo or a revision list take no round, since the application holds no snapshot there; a concurrent trim
  makes them expire. A 0.4 client or server still has the gap.
- **Test:** `HistoryTest.trimSparesAPastSnapshotFromItsFirstMoment`, which fails on 0.4.
