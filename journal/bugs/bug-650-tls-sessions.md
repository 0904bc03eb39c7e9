# Bug 650: a client kept the TLS session of every closed connection

- **Found by:** a class histogram during `bin/check-endurance`. After 11 minutes of faults, 400 clients held 8,095 cached sessions and 18,887 session objects.
- **Symptom:** A client's heap grew with each probe and each reconnection. The references are soft, so nothing ran out of memory.
- **Cause:** The JDK caches up to 20,480 client sessions for each context. Servers let a session be resumed for only 1 s, so nearly every connection added one.
- **Fix:** A context caches 8.
- **Failed first:** A test with one server context passed without the fix, because its connections came within 1 s and resumed.
- **Test:** `TlsSessionCacheTest`.
