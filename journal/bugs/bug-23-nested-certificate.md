# Bug 23: a malformed certificate stopped a TLS server

**Found by** an independent model-written test of the platform. One connection to the client or metrics port, with a certificate of
8,140 nested OCTET STRINGs, ended each server with code 1.

**Cause.** The JDK's parser overflows its stack in the TLS engine's delegated task. On the client port, the `Goodbye` then used the
broken engine again, outside any handler. On the metrics port, the JDK's HTTP server rethrew the error, and an uncaught one stops a server.

**Fix.** `TlsStream` turns a task's failure into an `SSLException` and never uses that engine again. An exception while a connection writes,
closes or reports that it is writable closes only that connection. Metrics requests run on threads with their own handler, and the JDK closes
such a connection after 10 s. The replication port parses with BoringSSL, which refuses this certificate.

**Cost.** None.

**Test.** `HeapBudgetsTest.nestedCertificateClosesOnlyItsConnection`.
