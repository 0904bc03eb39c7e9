# Bug 582: a saved commit of a blob raised a transient error

**Found by** an independent model-written test, in which readers of blobs ran across a restore.

**Symptom.** If the agent was unavailable just after a commit that had changed a blob, `commit()` raised `UnavailableError` although it was saved. A retry appended
the same bytes twice, in 2 of 2 runs. `begin()` and `abort()` raised too, and left the connection's objects valid. After a restore they did so for good.

**Cause.** Each transaction's start deactivates the blobs that the previous one has loaded. `Blob._p_deactivate` reads `self.readers`, which loads a ghost, and ZODB turns every
stored blob into one. That load used the ended snapshot, and preceded the new one.

**Fix.** The start skips ghosts.

**Test.** `test_transaction_start_loads_no_blob`.
