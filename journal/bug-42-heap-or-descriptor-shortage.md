# Bug 42: a passing shortage of heap or descriptors broke a client (partly fixed)

- **Found by** independent model-written tests of the client and of platforms.
- **Symptom.** After the application's `OutOfMemoryError`, calls blocked without a timeout. After a first `connect()` without descriptors, every later one threw `NoClassDefFoundError`.
- **Cause.** Each tick schedules the next, so one lost timer ended pings and deadlines. The log calls that report an error could throw too, before the session was stopped or out of the event loop. The JDK keeps an empty native lookup if it cannot open its library.
- **Fix.** A call that finds the tick overdue schedules one. A session stops before it logs, and the event loop survives its log call. The first `connect()` makes sure of 16 free descriptors before the lookup.
- **Still open.** An `OutOfMemoryError` inside the session stops the client, which must then be replaced: it can interrupt any update of the cache, the timers or an operation, and no recovery was attempted. A lost reconnection timer is not replaced, and a call that already waits needs another call to restore its timeout. Other threads can take the 16 descriptors before the lookup.
- **Cost.** One clock reading for each batch of calls.
- **Tests.** `HeapShortageTest`, whose `clientOutlastsAnOutOfMemoryErrorInItsSession` is an expected failure, and `DescriptorShortageTest`.
