# Bug 225: a client's small commits starve its commit above 64 KiB

- **Found by** an independent model-written test of the fix for [bug 222](bug-222-small-replies-starve-chunks.md). It is no regression: 9bea3a01 fails too.
- **Symptom.** While 64 threads of one client kept committing 30 KB objects at 100 Mbit/s, its commit of an unrelated 500 KB object threw
  `UnavailableException` (`NOT_SAVED`) after 30 s. When those threads committed 70 KB objects, which are chunked too, it took at most 0.6 s.
  No data was lost, and the reported outcome was correct.
- **Cause.** `SocketConnection.writeBetweenChunks` frames a chunk only if the connection was writable, and the client sends votes without checking
  `isWritable`. While the socket stays full and 256 KiB or more are unsent, including the chunked vote, no chunk is framed.
- **Fix.** One round-robin scheduler frames all bulk messages, whatever the sender checks ([streams.md](../streams.md)).
- **Test.** `CreditTest.smallRequestsDoNotStarveALargeRequest`, the former expected failure with two real ends.
