# Bug 42: a passing shortage of heap or descriptors broke a client

- **Found by** independent model-written tests of the client and of platforms.
- **Symptom.** After the application's `OutOfMemoryError`, calls blocked without a timeout, or the client stopped. After a first `connect()` without descriptors, every later one threw `NoClassDefFoundError`.
- **Cause.** The error can interrupt any update of the cache, the timers or an operation. Each tick schedules the next, so one lost timer ended pings and deadlines. The log calls that report an error could throw too. The JDK keeps an empty native lookup if it cannot open its library.
- **Fix.**
  - The session notes the error without allocating, ends its lease, and restarts: it discards the connection, the timers and the cache, and fails the open calls. A commit records its ID before it is sent, and is resolved after the restart.
  - A restart can fail too. The next call or a watchdog repeats it. The event loop repeats a timer that it could not deliver.
  - A `CompletableFuture` stage that fails without heap never completes. So a caller that has waited through such an error applies its own timeout.
  - The first `connect()` makes sure of 16 free descriptors before the lookup.
  - The JVM never repeats a class initialization that ran out of heap, so `connect()` runs the static initializers of the client, protocol and tree classes that a client uses.
  - A later test broke the first insertion of an accented text in that way. So `connect()` and `ObjectDatabase.open` also initialize the classes of typed objects and of the libraries, which a [reachability analysis](../../experiments/class-initializers/README.md) lists. The declaration of an index initializes those of ICU4J that it needs.
- **Failed first.** The caller's timeout used a `CountDownLatch`. After an `OutOfMemoryError` the JDK's timed `await` waits without a limit, and one of four runs under load hung there. The descriptor check opened sockets, whose JDK classes need descriptors to initialize. An independent model-written test found that in a JVM without an earlier socket; the check now opens a file.
- **The exception of a sent commit** first waited up to 30 s for heap, and then let the `OutOfMemoryError` through, which reads as not saved. Each commit now allocates it
  beforehand, without a stack trace or a message, which are added when it is thrown or printed. `FullHeapCommitTest` fills a real heap. Its first version used a real session, whose
  restart freed enough memory for the test to pass without the fix.
- **Measured.** Six threads incremented counters while their JVM exhausted its 64 MiB heap 12 times. In four runs every thread resumed, and no count was wrong. Two calls waited for their 40 s timeout, and twice a thread waited for 58 s, probably behind a vote that it had failed to close.
- **Limits.** Classes of the JDK are still initialized at their first use. Two small commits after `connect()` initialized six. Most of those are internal, so a list of them would hold for one JDK build only. Other threads can take the 16 descriptors before the lookup.
- **Cost.** The cache is discarded, also when the error left it intact. One more timer a second for each client. With the libraries' classes, a JVM's first `connect()` and `open` took 1,019, 975 and 1,271 ms instead of 1,144, 870 and 1,051, on a busy host.
- **Tests.** `HeapShortageTest`, `TimerRetryTest`, `FailedDeliveryTest` and `DescriptorShortageTest`. `ClassInitializationTest` and `ObjectInitializersTest` inject the error into static initializers, which cannot be done for the JDK's.
