# Bug 904: after a renewal, revoking a directory did not stop its application

- **Found by:** a model's independent test of release 0.4.
- **Symptom:** `certificate revoke --file DIRECTORY` succeeded, and the application kept committing on the connection that it had opened with the previous key.
- **Cause:** A renewal overwrote the only copy of a certificate that stayed valid for years.
- **Fix:** `certificate issue` first appends the replaced certificate to `previous.crt`, and `revoke` covers those too. `--undo` accepts only the current key
  again, because a leak may have been the reason for the renewal.
- **Rejected:** Keeping the key at a renewal, which leaves no way to replace a leaked one. Reconnecting after a reload, which does not stop a copy of the old key.
- **Remains:** Keys that release 0.4 or another tool replaced are not recorded; `--name` covers them.
- **Cost:** A certificate's directory has one more file, and a revocation one entry in the policy for each unexpired key.
- **Test:** The guard `REVOKED_BEFORE_RENEWAL` of `AccessGuardsTest`.
