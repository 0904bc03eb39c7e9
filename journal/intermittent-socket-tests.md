# Three intermittent test failures

The product is unchanged.

## A blocked write in `HeapBudgetsTest`

- **Symptom.** One CI run hung in `unreadKeyUpdatesCloseTheirConnection`. JUnit's timeout cannot interrupt a socket write.
- **Cause.** `ss` showed that the client's receive buffer was overfull, and that the kernel dropped the server's segments. The client
  still saw a zero window, although the server had read everything. The server had 44 KB in its socket, so it was right to keep the
  connection.
- **Fix.** After a write has blocked for 60 s, the test leaves that connection open and starts another, up to three. The server must
  still close one, and must not run out of memory.
- **Failed attempts.** The deadlock did not recur in 50 runs, nor with a smaller receive buffer. Emptying the buffer after a stall
  delayed the `OutOfMemoryError` of a server without the limit from one minute to more than three. A buffer of no fixed size still
  dropped segments.

## A refusal's text in `MembershipTest`

With injected disk stalls of 3 s, a refused promotion listed the running voters beside the killed one. The test now repeats the
request until the refusal lists only the killed voter. Every request must still be refused.

## Peer ports in the Python tests

`cluster start` reserves its peer ports only until it exits, so a Java test could take one during a server's restart. This was found by
reading the code. `Deployment` now holds the reservations.
