# Bug 133: ZODB's `sortKey` named the old cluster after a restore

- **Found by** an independent model-written review of the ZODB storage.
- **Symptom.** A worker that outlived a restore had another `sortKey` than a new one. The two could vote in opposite orders on two copies of one database.
- **Cause.** The cluster ID came from the connection's greeting, and the agent follows a restore without closing its connections.
- **Fix.** Each new snapshot updates the cluster ID. A transaction with an older snapshot cannot commit.
- **Cost.** One UUID is parsed at each transaction's start.
- **Test.** `test_restarts.py`: `test_sort_key_follows_a_restore`.
