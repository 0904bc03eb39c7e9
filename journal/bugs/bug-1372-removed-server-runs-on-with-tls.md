# Bug 1372: with TLS, a removed server kept running

- **Found by:** a model's independent test of the upgrade steps, with server processes.
- **Symptom:** After `member remove`, a voter or read replica with TLS still ran minutes later, as in 0.4. Without TLS it exited with 1 and
  "I/O error", although the manual says 2.
- **Cause:** A server learns of its removal from the hello of a member that refuses it. Netty holds that hello until the TLS handshake ends,
  and sends it after the input of the same read. That input had the removed server's hello, so the member closed the connection first, which
  discarded its own. `MemberRemovedException` also had no exit code.
- **Fix:** `NettyPeerTransport` flushes when the handshake has succeeded and `TrustCheck` has accepted the certificate, which precedes all input.
  The exception exits with 2, as a start on the retired directory does.
- **Why it was missed:** The simulation has no TLS, and `MembershipTest` runs without it.
- **Cost:** One more flush for each TLS connection between members.
- **Tests:** `RemovedServerTest`, `FailuresTest`. In the original script, a replica and a voter with TLS and a voter without it exit with 2.
