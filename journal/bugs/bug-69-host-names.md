# Bug 69: three faults with host names

**Found by** an independent model-written test of platforms.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A name with three addresses was unavailable while its first server was drained | Each attempt used the first address that accepted | A client's later attempts take the addresses in random order. A rotation could keep step with the survey before each attempt | `HostAddressesTest` |
| A server on Debian was unreachable | Its own name resolves to 127.0.1.1 there | With TLS, it then listens on every interface | `ServerConfigTest` |
| A name with a final dot failed every handshake | The JDK removes the dot, and the certificate kept it | Certificates are issued without it | `CertificateNamesTest` |

**Cost.** A reconnection takes 0.5 s longer for each silent address that it tries first.
