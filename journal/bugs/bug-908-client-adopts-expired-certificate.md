# Bug 908: a client replaced its valid certificate with an expired one

- **Found by:** a model's independent test of release 0.4.
- **Symptom:** After the next reconnection, every call threw `UnavailableException`.
- **Cause:** Only servers had a requirement for reloaded files.
- **Fix:** Every reload checks what the process can know alone: the validity period, the name, and the usage `clientAuth`, beside the key pair and the role. Agents and
  commands use the same class.
- **Cost:** None on the path of a load or commit; the checks run when the files change.
- **Test:** `ClientCertificateTest.reloadKeepsAValidCertificateInPlaceOfAnExpiredOne`.
