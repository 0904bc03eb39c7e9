# Bug 43: a slow or truncated cache file paused the JVM or threw `InternalError`

- **Found by** an independent model-written test of the client.
- **Symptom.** A read of 8 s from the cache disk stopped every thread, so an unrelated vote expired. A truncated record of zeros threw into the application.
- **Cause.** Records were copied from a mapping. A thread in a page fault reaches no safepoint, and the JVM reports a bus error late.
- **Fix.** `RecordFileReader` uses positional reads on a channel of its own, which it reopens after an interrupt.
- **Cost.** A hit outside the memory buffers takes two system calls and a short lock of the channel. Random hits on 2 KB records in the page cache rose from 1.1 to 3.6 µs on one thread, and from 1.4 to 7.4 µs on each of four (medians of three alternating runs on a busy 32-core host).
- **Tests.** `CacheDirectoryTest.recordsAreReadWithoutAMapping`, which checks the cause because a slow disk needs root; `interruptsCauseNoMiss` guards the new reader.
