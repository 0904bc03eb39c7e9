# Bug 260: `member recover` took members that refused it for members that were down

- **Found by** a model-written test of the operator's procedures, on separate processes.
- **Symptom.** Server 0 was stopped, and the other two served. `recover` on server 0 "checked that the other members stay down", and succeeded, in two cases:
  it had been down while the authority was replaced, or it had 0.4 and the others 0.3. In the second, the new cluster had 138 of 485 acknowledged commits, and it retired
  the other two when they were upgraded. Both are cases in which one server cannot join, so an operator may conclude that the others are gone.
- **Cause.** The check asked for each member's status, and counted every failure as silence. The new cluster cannot reach such members either, so both kept committing.
- **Fix.** An address of another member at which a certificate, a user or a protocol version is refused counts as a running member.
- **Cost.** A server of another database with its own authority, at a lost member's address, cannot be told from that member. It must be stopped or made unreachable for the command.
  `trust-disk` still ignores such an address, since it creates no second cluster.
- **Tests.** `RefusedOverrideTest`: `memberWithAnUntrustedCertificateIsNotDown` and `memberWithAnotherProtocolVersionIsNotDown`.
