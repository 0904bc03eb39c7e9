# Bug 900 (also 920): the documented renewal renamed a certificate

- **Found by:** two independent tests by models, of release 0.4.
- **Symptom:** `certificate issue` without `--name` turned the limited name `comments` into `tidemark`, which has no grant and wrote everything.
- **Cause:** The options had fixed defaults, and the command never read the certificate that it replaced.
- **Fix:** Name, role, hosts and validity default to those of the replaced certificate. If that is unreadable, `--name` and `--role` are required. The output shows the name.
- **Decision:** The inherited validity is rounded to whole days, at least one. A certificate does not record when it was issued, only a start that authorities
  backdate by different amounts.
- **Remains:** New directories without `--name` still share the name `tidemark`. Requiring the option would break the commands of the 0.4 manual.
- **Cost:** The renewal of an unreadable certificate needs `--name` and `--role`.
- **Test:** `CertificateCommandTest`.
