# Bug 1074: a client in a new slot ignored the slots of release 0.4, and committed to another database

- **Found by:** a model's independent test of this release's fixes, with server processes.
- **Cause:** 0.4 names a first cluster's database only in the checkpoint, which the fix of bug 707 read for its own slot only.
- **Fix:** Every slot's checkpoint names a database, after the `cluster` files.
- **Remains:** Such a checkpoint names no cluster, so another slot does not use it to detect a rollback.
- **Cost:** A start reads the checkpoints of the other slots for their database. Not timed.
- **Test:** `CacheLineageTest.newSlotLearnsTheDatabaseFromASlotWithoutAClusterFile`.
