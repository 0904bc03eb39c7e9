# Bug 4: `close()` freed the cache under a running read

- **Found by** an independent model-written test of the client.
- **Symptom.** While one thread closed the client, another's `read` or `load` returned another object's bytes, or the JVM ended with SIGSEGV.
- **Cause.** A read views the pinned bytes through a confined arena of its own, which lacks the liveness check of the cache's shared
  arena. `RecordLog.close` freed the buffer without regard to pins.
- **Fix.** A closed log refuses new pins, and the release of the last pin frees the memory. `close()` does not wait for readers,
  because a reader's callback may itself call `close()`.
- **Cost.** Two volatile reads per hit.
- **Test.** `CacheConcurrencyTest.closeFreesTheMemoryOnlyAfterTheLastPin`.
