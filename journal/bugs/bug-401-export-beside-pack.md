# Bug 401: an export beside a pack omitted reachable objects

**Found by** an independent model-written test of the ZODB storage.

**Symptom.** `tidemark-zodb export` succeeded, and its file had a dangling reference. The object was unlinked and collected after the export's snapshot.

**Cause.** The scan omitted every object that was collected by the time it got there. That rule is for the iterator's state at a pack's time, which precedes that pack's deletions.

**Fix.** It omits only what was collected before the export or the iterator began.

**Test.** `test_maintenance.py`: `test_export_keeps_what_a_concurrent_pack_collects`.
