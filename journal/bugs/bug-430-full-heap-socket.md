# Bug 430: after an `OutOfMemoryError`, a client's event loop spun for ever, or its stream continued

**Found by** an independent model-written test: 32 virtual threads read and commit while the application fills its heap and frees it again.

| Effect | Cause | Fix |
|---|---|---|
| The event loop used a whole core until the JVM ended, in 4 of 4 runs, and a connection stayed open | A native call allocates 40 bytes unless the optimizing compiler removes them, so `close` can fail before its system call. The socket had already left the poller's map, so nothing withdrew its registration, which is [level-triggered](../short-paths.md#no-epoll_ctl-after-each-event) | A socket leaves the map only once its descriptor is closed, and the poller repeats a failed close |
| "Frame length 3675192951 exceeds the limit" | After an error in a read, the connection first built the text of its reason. That failed too, so it went on reading behind the lost bytes | It aborts in a `finally`, with a reason that needs no heap |

No wrong read was seen: a lost batch of invalidations is a gap (I5), and objects have checksums.

**What failed.** Repeating the close at the socket's next event ended the spinning, but not the leak: a socket that a caller polls has no events.
The first test of the close passed without the fix, because removing the socket from the map freed enough heap for the call.

**Test.** `FullHeapSocketTest`.
