# Bug 32: a ZODB export exhausted the agent's heap

**Found by** an independent model-written test of the ZODB storage.

**Symptom.** Exporting 700 uncached objects of 1 MiB ended an agent with a 512 MiB heap.

**Cause.** The export prefetches 4,096 OIDs, and the Java client kept all their versions until the last arrived.

**Fix.** The client's prefetch keeps no envelope. The agent needed no change, so there is no further cost.

**Test.** `test_transfer.py`: `test_export_exceeds_the_agents_heap`.
