# Bug 996: the kernel's listing of sockets can omit an open one

- **Found by:** a model's comparison of the code with the kernel's source. The omission itself was not reproduced.
- **Symptom:** By reading, a server without certificates could refuse its own user's connection, because "its socket is closed". No connection is wrongly accepted.
- **Cause:** `/proc/net/tcp` is read in pages, and is no snapshot. It matters only where `sock_diag` fails, since that finds an open socket before any scan.
- **Fix:** The lookup of a connection scans up to three times.
- **Not done:** Choosing the method once. The first lookup cannot tell a missing socket from a missing kernel module. Nor is the lookup of a listener repeated: each
  attempt to reach a stopped server misses, and clients and members repeat a refused attempt anyway.
- **Cost:** A connection that has really closed, and that `sock_diag` does not find, takes three scans instead of one. Not timed.
- **Test:** `SocketOwnersTest.connectionThatOneScanOmitsHasAnOwner`, which fails with one scan.
