# Bug 27: ordinary reads and the node cache exhausted the heap

[Streams with credit](../streams.md) have replaced this fix. That entry names the tests that keep its scenarios.

**Found by** independent model-written tests of commits and storage. Each of these ended a server with a small heap: 12 loads of 25 MiB, 3,000 calls of
`changesSince`, audits of 30 MiB objects, and filling 10,000 empty maps.

**Cause.** The budget of load replies was 256 MiB for any heap, and change reads and audits had none. `NodeTable` kept evicted nodes reachable from its
queue of successors without counting them. The shares of the heap added up to 1.03, without the fixed sizes.

**Fix.** `HeapShare` lists the budgets. Loads, audits and change reads reserve memory before they read, in order, and hold it until the reply has left.
A reply above its budget runs alone, since it would otherwise wait forever. An audit stops at an object that needs more than it holds, its expansion included, and continues
with a larger reservation. An evicted node counts until it leaves the queue. `changes.tail_size` is limited to 4% of the heap.

**Cost.** Up to `-Xmx5g`, the node cache has 8% of the heap instead of 25%. Partly received messages have 20% instead of a third, and large replies
4%. Loads from 64 KiB to 1 MiB take a shared lock, and can wait. Smaller loads do not.

**Not covered.** The replicated log's buffers, repaired historical versions, and the reads of `verify` and store copies keep their fixed limits.

**Tests.** `HeapBudgetsTest`, `NodeTableTest`, `HeapShareTest`, and `CatchUpMemoryTest.changeReadsWaitForTheSocketAndForMemory`.
