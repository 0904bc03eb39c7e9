# Bug 222: a client's small replies starved its load of an object above 64 KiB

[Streams with credit](../streams.md) have replaced this fix. That entry names the tests that keep its scenarios.

- **Found by** an independent model-written test of loads on a rate-limited link.
- **Symptom.** While 64 threads of one client kept loading 30 KB objects at 100 Mbit/s, its load of 200 KB threw `UnavailableException`.
- **Cause.** `SocketConnection` framed a chunk only with under 48 KiB buffered and a socket that was not full. Unchunked replies refilled the buffer first.
- **Fix.** A writable connection frames one waiting chunk per 64 KiB of unchunked bulk messages. Pongs and invalidations never cause a chunk.
- **Cost.** Small replies share a saturated link with the chunks. By the code, a lease or invalidation can wait behind one more chunk, about 5 ms at 100 Mbit/s.
- **Tests.** In `BufferBudgetTest`: `unchunkedRepliesDoNotStarveAChunkedReply` and `invalidationsPongsAndFewUnchunkedRepliesPrecedeWaitingChunks`.
