# Bug 225: a client's small commits starve its commit above 64 KiB (open)

- **Found by** an independent model-written test of the fix for [bug 222](bug-222-small-replies-starve-chunks.md). It is no regression: 9bea3a01 fails too.
- **Symptom.** While 64 threads of one client kept committing 30 KB objects at 100 Mbit/s, its commit of an unrelated 500 KB object threw
  `UnavailableException` (`NOT_SAVED`) after 30 s. When those threads committed 70 KB objects, which are chunked too, it took at most 0.6 s.
  No data was lost, and the reported outcome was correct.
- **Cause.** `SocketConnection.writeBetweenChunks` frames a chunk only if the connection was writable, and the client sends votes without checking
  `isWritable`. While the socket stays full and 256 KiB or more are unsent, including the chunked vote, no chunk is framed.
- **No fix was attempted,** for lack of time before the release.
- **Test.** `BufferBudgetTest.unchunkedRequestsDoNotStarveAChunkedRequest`, an expected failure. It covers the connection, not the client,
  and sends `AdminRequest` messages, which are bulk messages like votes.
