# Bug 119: a load timed out behind the prefetch of its object

[Streams with credit](../streams.md) have replaced this fix. That entry names the tests that keep its scenarios.

- **Found by** an independent model-written test of clients.
- **Symptom.** At 100 Mbit/s, the load of the last of 2,000 prefetched objects threw `UnavailableException` after 10 s.
- **Cause.** The load joined the prefetch's request, whose answers renewed only the deadlines of the operations that they were for.
- **Fix.** Each answer to a request renews the deadline of every operation that has joined it.
- **Cost.** The load still waits for the objects before its own.
- **Test.** `ReadWindowTest.loadThatJoinsAPrefetchWaitsOnlyWhileThatIsAnswered`.
