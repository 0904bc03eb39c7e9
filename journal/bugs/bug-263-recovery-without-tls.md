# Bug 263: `member recover` without TLS took members with TLS for members that were down

- **Found by** an independent model-written test of the fix of bug 260, on separate processes.
- **Symptom.** Server 0 had no certificates, as after a stop during which TLS was set up, and the other two served with TLS. `recover` on server 0 exited with 0
  and made a second cluster, which cannot retire the first. With TLS on server 0 alone, it was refused.
- **Cause.** An end without TLS reads the server's TLS alert as a wrong preamble. That failure was not among the refusals of bug 260.
- **Fix.** A wrong preamble counts as a running member too.
- **Cost.** Another program that answers at a lost member's address must be stopped or made unreachable for the command. With TLS that was already so.
- **Test.** `RefusedOverrideTest.memberThatRequiresTlsIsNotDown`.
