# Bug 124: an Ed25519 authority stopped the cluster at the next restart

- **Found by** an independent model-written test of the operator's tools.
- **Symptom.** The servers reloaded certificates that such an authority had signed, and opened no replication connection after a restart.
- **Cause.** The check of [bug 44](bug-44-p521-keys.md) covered the server's key, but not the signatures in its chain. Where the handshake refuses them was not traced.
- **Fix.** A member refuses a chain with an EdDSA signature at a start, and keeps its previous certificate at a reload.
- **Cost.** None.
- **Test.** `ReplicationKeyTest.memberRefusesToStartWithCertificateOfEd25519Authority`.
