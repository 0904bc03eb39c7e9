# Bug 230: another local user could export a loopback cluster

- **Found by** an independent model-written test of the default settings.
- **Symptom.** User 65534 exported a database whose files only its owner can read.
- **Cause.** Without certificates, every loopback connection had every role.
- **Fix.** `PortAccess` asks the kernel who owns the other socket, and accepts only the server's user and root, unless `--insecure` is set. The client,
  replication and monitoring ports all use it. Metrics hold no objects, but need a role with TLS, and so follow the same rule.

| Lookup | CPU time at 100 connections | At 9,000 |
|---|---|---|
| `sock_diag` for the one socket, on a new netlink socket (chosen) | 5 to 18 µs | 5 to 6 µs |
| Reading `/proc/net/tcp` and `tcp6` | 9 to 11 ms | 55 to 72 ms |

Three runs each, on a busy host. With the listing alone, 9,000 returning clients would wait for minutes. It remains for kernels and sandboxes without `sock_diag`, where the default
configuration would otherwise refuse its own user. Unix sockets with `SO_PEERCRED` would change every address, and a secret in a file would need a path in every program.

- **Traps.** A socket that its owner has closed is listed under user 0, while its messages can still be read: a user could send and close. And if the socket is gone, `sock_diag` returns a
  listener on its port. Both are refused, by the inode and by the state.
- **Outgoing connections.** A leader sends its log to whoever listens at a member's address, which another user can take while that member is down. So a member also checks
  the owner of each loopback listener to which it replicates. Clients do not check their server's user.
- A refused connection gets the reason after its first message, and takes no permit from the connection limit.
- **Cost.** A scraper or an application under another user needs certificates or `--insecure`.
- **Tests.** `LocalUserTest`, which needs root; `SocketOwnersTest`.
