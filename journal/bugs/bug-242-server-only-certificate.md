# Bug 242: a renewal with `serverAuth` certificates left no primary at the next restart

- **Found by** an independent model-written test of the operator's tools.
- **Cause.** A member is also a TLS client of its peers, which requires `clientAuth`. After [bug 44](bug-44-p521-keys.md) and [bug 124](bug-124-eddsa-authority.md), this was the third property
  that a list of checks had missed.
- **Fix.** At its start and at each reload, a member runs a handshake with itself in memory, at its own client address. That makes every check of a peer: authority, validity, both key usages,
  role and host name. The two limits of BoringSSL stay as explicit checks. A standalone server checks the role and the validity, now at a reload too.
- **Limit.** The check uses the member's own `ca.crt`. If the others' lack its authority, it loses its connections at its old certificate's expiry or at its next restart, and they log why.
- **Tests.** `ReplicationKeyTest.memberUsesNoCertificateThatItsPeersWouldRefuse`.
