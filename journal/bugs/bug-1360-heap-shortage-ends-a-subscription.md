# Bug 1360: one `OutOfMemoryError` ended a subscription, which still claimed to deliver

- **Found by:** a model's independent test, which filled the application's heap for 2.5 s, or let no thread start.
- **How it showed:** The client recovered, but no later change was delivered. With a standby, 2 of 7 runs left an old value in the target.
- **Causes:** `Subscription.runTicks` caught the error outside its loop, and its log call failed before it stopped the delivery. The
  original case still failed in 7 of 7 runs after that fix. A `CountDownLatch` that cannot allocate its queue node waits in
  `AbstractQueuedSynchronizer.acquireOnOOME`, which ignores the timeout, so the delivery thread never polled again.
- **Fix:** A tick that runs out of heap is repeated. Both threads wait on a `StopSignal`, whose monitor needs no heap. The client has no
  other timed wait on a latch, a semaphore or a lock.
- **Remains, by reading:** If the heap runs out while a replaced owner records the OIDs of its last handler call, they are not delivered again.
- **Cost:** Nothing on the path of a delivery. Not timed.
- **Tests:** `SubscriptionTest.deliversAfterEachCallOfItsClientHasRunOutOfHeap`, and `StopSignalTest`, which hangs with a latch. The
  original case passes in 6 of 6 runs, and once with a standby.
