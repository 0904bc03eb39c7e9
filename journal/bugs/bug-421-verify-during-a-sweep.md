# Bug 421: `verify` reported corruption during a garbage collection

**Found by** an independent model-written test of undo and garbage collection.

**Symptom.** Exit code 4 and 10,314 references to absent objects, during the sweep of 2.6 million objects on an intact server.

**Cause.** A sweep deletes retired objects in the order of their OIDs, so those that remain may refer to deleted ones.

**Fix.** The command loads the retired set at its snapshot, and ignores the references of those objects.

**Rejected.** Refusing to verify, as `export` does: a sweep can take hours. Filtering on the servers, which would read the set for each range of 8,192 objects.

**Test.** `SpaceCommandsTest.duringASweepVerifyIgnoresOnlyRetiredObjectsAndExportIsRefused`. A vote that read-checks garbage holds the sweep.
