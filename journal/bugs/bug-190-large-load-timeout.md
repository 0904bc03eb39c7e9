# Bug 190: a large load timed out while its chunks arrived

[Streams with credit](../streams.md) have replaced this fix. That entry names the tests that keep its scenarios.

- **Found by** an independent model-written test of slow links.
- **Symptom.** At 6 Mbit/s, each load of a 16 MB object threw `UnavailableException` after 10 s. So did a concurrent load of 100 bytes.
- **Cause.** Only a complete reply renewed a read's deadline.
- **Fix.** While the lease is valid, a tick that receives only a part of a message does not count toward reads' timeouts. A tick that
  completes a bulk reply counts, so an unanswered read still times out beside a series of large loads.
- **Measured.** The same load completed in 23 s, and the small one waited 22 s (one run).
- **Cost.** On a slow link, such a read times out later. A small load still waits for the same client's large reply, because the server
  starts no load until the connection is writable.
- **Tests.** In `ReadWindowTest`: `loadsDoNotTimeOutWhileALargeReplyArrives`, `loadTimesOutAfterItsChunksStop` and
  `unansweredLoadTimesOutWhileOtherLargeRepliesComplete`.
