# Bug 128: a refused `certificate issue` had replaced the key

- **Found by** an independent model-written test of the operator's tools.
- **Symptom.** With an RSA authority the command failed, and the server no longer started: its key did not belong to its certificate.
- **Cause.** The key was written before the certificate was signed.
- **Fix.** The command signs before it writes any file.
- **Cost.** None.
- **Test.** `CertificateAuthorityTest`.
