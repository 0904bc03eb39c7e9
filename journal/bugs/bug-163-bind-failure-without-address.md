# Bug 163: a failed bind of the peer port named no address

- **Found by:** model-written tests.
- **Symptom:** If another program took the port after the server's check at startup, the error had only the system's text.
- **Cause:** Commands print the innermost I/O error, and Netty's native one is no `BindException`. The metrics port added no address at all.
- **Fix:** Both errors name the address, and give the exit code of a port in use.
- **Cost:** None.
- **Test:** `PeerNetworkTest.failedBindNamesTheAddress`. The metrics port has none.
