# Bug 71: idle connections held the agent's memory; a native thread failed under gevent

**Found by** an independent model-written test of the ZODB storage.

**Symptoms.** The agent kept 10 MiB outside its heap for each connection that had loaded a 10 MiB object.
Under gevent, a pooled connection raised `greenlet.error` in a thread of the native pool.

**Causes.** The JDK copies a heap buffer through a native one of the same size, and caches that for the
thread. A gevent socket belongs to the event loop of the thread that created it.

**Fix.** The agent reads and writes at most 64 KiB at once. The storage duplicates its socket object when
the native thread has changed, which keeps the connection with its vote and snapshot.

**Cost.** One system call for each 64 KiB, and one `gettid` a request.

**Tests.** `test_connections.py`.
