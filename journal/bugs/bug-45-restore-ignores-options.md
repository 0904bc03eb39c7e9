# Bug 45: `restore` ignored `--tls`

- **Found by:** an independent model-written test of backups.
- **Symptom:** `restore --tls` without `--servers` succeeded, and the cluster then served without TLS. `--set` and `--insecure` were dropped too.
- **Cause:** The options apply only when `restore` creates the servers, and only `--authority` was checked.
- **Fix:** Each of them needs `--servers`.
- **Cost:** Scripts that passed an ignored option now get exit code 2.
- **Test:** `RestoreTest.optionsOfInitNeedServers`.
