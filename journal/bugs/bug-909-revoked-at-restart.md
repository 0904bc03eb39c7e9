# Bug 909: a starting server accepted revoked certificates

- **Found by:** a model's independent test of release 0.4.
- **Symptom:** A standalone server saved commits of a revoked certificate at 16 of 24 starts.
- **Cause:** Only the TLS handshake and a periodic monitor checked revocations, and the port opened before the monitor had read the policy.
- **Fix:** The core checks every message, and a client's welcome, against the policy of a confirmed replica. The primary checks the name and key of every vote.
  [The design](../access-unknown-means-refuse.md) has the options and the cost.
- **Tests:** `AccessCheckTest`, `AccessGuardsTest`.
