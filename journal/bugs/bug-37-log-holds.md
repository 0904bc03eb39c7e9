# Bug 37: a full or removed standby stopped the log purge

**Found by** an independent model-written test of replication.

**Symptom.** The primary's disk filled while a standby's copy did not fit. After the removal of a copying server, no voter purged again.

**Cause.** The receiver kept its export after the failed space check, and each retry renewed it. Holds and exports were granted to any
ID, and a removed server renews them for ever, since it never becomes current.

**Fix.** A receiver releases its export and holds after any I/O failure of its own. Servers refuse and release those of non-members;
backups are exempt.

**Rejected.** Dropping exports below twice `storage.min_free_space` would fail the backups and copies of a nearly full cluster.

**Cost.** A failed copy is repeated after 5 s instead of 250 ms; one that did not fit, when the space is free or after a minute.

**Test.** `CopyRetentionTest`.
