# Bug 45: the replication port resumed a withdrawn certificate's session

**Found by** an independent model-written test of commits. After its authority was removed, a server certificate still opened connections by resuming its TLS session.

**Cause.** BoringSSL issues tickets for 48 hours, and a resumed session skips the trust manager.

**Fix.** `TrustCheck` validates the session's certificate against the current authorities after every accepted handshake, and passes no input on before that.

**Cost.** A second validation for each new replication connection.

**Test.** `AccessControlTest.authoritiesAreAddedAndRemovedWithoutARestart`.
