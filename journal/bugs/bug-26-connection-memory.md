# Bug 26: connections without the write role exhausted the heap

[Streams with credit](../streams.md) have replaced this fix. That entry names the tests that keep its scenarios.

**Found by** independent model-written tests of the platform and of commits. Each of these ended a server: 9,900 silent connections, unread TLS
key updates, unread replies to `ReadChanges`, and commands padded to 200 MB.

**Cause.** The limits counted connections and requests, not bytes.

**Fix.**
- `BufferBudget` charges each accepted connection's handshake, buffers and queued requests. Buffers are allocated at their first use. Above half
  of the budget, a full socket takes no more replies. Above all of it, buffers shrink to their contents, and then the longest stalled connections close.
  Refusing new connections instead would have let a few hundred silent ones shut every client out.
- More than 16 key updates whose replies cannot be sent close the connection.
- Change reads, OID lists and pages of commits wait for the socket and for memory, as in [bug 27](bug-27-read-memory.md).
- A command's body is limited to 32 KiB, and chunks stay charged until their message is decoded.

**Failed attempt.** Closing strictly by age closed connections that held a few bytes, and kept those that held the memory. Those below half of the average now stay.

**Cost.** Each read and flush of a socket updates a counter of its event loop. Many clients that stop reading, or that all receive the invalidation of a huge
commit slowly, can be disconnected; they reconnect and miss nothing. An idle TLS session still takes about 8 KiB outside any budget: 9,900 of them
left 131 MB live with `-Xmx256m`.

**Tests.** `BufferBudgetTest`, `HeapBudgetsTest`, and `CatchUpMemoryTest.changeReadsWaitForTheSocketAndForMemory`.
