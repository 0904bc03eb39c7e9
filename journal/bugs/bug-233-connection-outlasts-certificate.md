# Bug 233: a connection committed after its certificate had expired

- **Found by** an independent model-written test of the documented promises.
- **Cause.** Only the handshake checked a certificate. Withdrawing an authority therefore needed a restart of every server.
- **Fix.** `PeerMonitor` holds the remote chain of each open connection, in both directions and on the replication port too. Twice a second it validates those that are
  new or expired, or all after a reload, once for each distinct chain. The monitoring port validates at each request. The close is a transient error, because the next
  connection may present a renewed certificate.
- **Rejected: a timer for each connection.** 10,000 of them would wake the event loops, and read files there.
- **Found on the way.** A reload was all or nothing, so an unusable `tls.crt` would have kept a withdrawn authority trusted. `ca.crt` now applies by itself.
- **Cost.** One virtual thread for each client or server with TLS, and nothing on the path of a request.
- **Tests.** `OpenConnectionCertificateTest`.
