# Bug 714: a client committed to another local user's server

- **Found by:** a model's independent test of release 0.4.
- **Symptom:** Another user's `--insecure` server on the free loopback port acknowledged the application's commit.
- **Cause:** The fix of [bug 230](bug-230-other-local-users.md) checked the other socket's owner only in servers.
- **Fix:** Without TLS and without a database ID, `SocketDialer` sends nothing to a listener on this host unless it belongs to the same user or to root. Clients,
  agents and commands all connect through it.
- **Cost:** One `sock_diag` lookup for each such connection. Root, and users of another user's `--insecure` server, must give the address as `ID@host:port`.
- **Remains:** Clients on other systems than Linux make no check.
- **Test:** `LocalUserTest.bareAddressReachesNoListenerOfAnotherUser`, which needs root.
