# Bug 906: a name in a multi-valued RDN escaped revocation and grants

- **Found by:** a model's independent test of release 0.4.
- **Symptom:** `CN=jane+serialNumber=17` kept committing after `revoke --name jane`.
- **Cause:** `Rdn.getType` gives only the first attribute, so the name fell back to the whole subject.
- **Fix:** The name and the role are read from every attribute. Two common names in one RDN, or one that is no text, refuse the certificate.
- **Rejected:** Refusing every subject without exactly one `CN`. `CN=jane,CN=Users` is usual, and had the unambiguous name `jane` in 0.4.
- **Same mistake:** `--name '\back'` issued `back`, and `--name '#1 desk'` crashed, because the builder parsed the string. It now gets an encoded value.
- **Cost:** Such a certificate has another name than in 0.4, so its grants must be entered again; it is an upgrade step.
- **Tests:** `ClientCertificateTest`, `CertificateCommandTest`.
