# Bug 185: `member add` signed with a `ca.key` that did not match `ca.crt`

- **Found by** an independent model-written test of the fix of bug 151.
- **Symptom.** After only the authority's `ca.crt` was replaced, `member add` exited with 0 and changed the membership. The new server
  never joined, because its certificate had an invalid signature.
- **Cause.** Nothing compared the authority's key with its certificate.
- **Fix.** Every command that issues a certificate first verifies a signature of the key with the authority's certificate. `member add`
  does so before it creates the server's directory.
- **Cost.** One more signature and verification for each check.
- **Test.** `CertificateAuthorityTest.refusesKeyOfAnotherAuthority` fails without the fix.
