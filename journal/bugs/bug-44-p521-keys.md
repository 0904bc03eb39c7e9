# Bug 44: a renewal with P-521 keys stopped the cluster at the next restart

**Found by** an independent model-written test of the platform. The servers reloaded the keys and reported health, but elected no primary after one restarted.

**Cause.** The JDK checks the key and serves the client port. The replication port uses BoringSSL, which neither offers nor accepts P-521 signatures by default.

**Fix.** A member of a replicated cluster refuses such a key: it does not start with one, and a reload logs the reason and keeps the previous certificate.
Standalone servers and clients, where the curve works, still accept it.

**Rejected.** Netty's binding has no call that sets BoringSSL's signature algorithms. The JDK's provider on that port would expose it to the certificate of
[bug 23](bug-23-nested-certificate.md).

**Cost.** None.

**Test.** `ReplicationKeyTest`.
