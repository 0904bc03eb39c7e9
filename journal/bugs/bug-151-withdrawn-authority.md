# Bug 151: `member add` issued a certificate from a withdrawn authority

- **Found by** an independent model-written test of the operator's tools.
- **Symptom.** After the documented replacement of the authority, `member add` exited with 0. The new server never joined, and answered
  a withdrawn admin certificate.
- **Cause.** The steps left the old authority in the cluster directory, and nothing compared it with the trusted one.
- **Fix.** The command refuses an authority that the `ca.crt` of its own `--certificates` does not list. A sixth step replaces the directory.
- **Cost.** An operator who issues all certificates elsewhere must list the directory's authority in that file for this command.
- **Test.** `ReplacedAuthorityTest` fails without the fix.
