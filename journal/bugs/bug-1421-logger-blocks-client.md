# Bug 1421: a virtual thread that waits for the logger can block a client (open)

- **Found by:** a model's reading, as the remainder of [bug 860](bug-860-busy-carriers.md), and then shown by a test.
- **Symptom:** While virtual threads compute on every carrier, a call on a platform thread neither returns nor times out.
- **Cause:** The session logs a disconnection while it holds its lock. The logger's lock wakes its first waiter, which is a virtual thread without a carrier, so the
  session stays parked behind it until a carrier is free.
- **Fix:** None. The session could pass its messages to a platform thread; [the design](../pinned-callers.md#one-carrier-is-never-pinned) says why that was not built.
- **Test:** `BlockedLoggerTest`, which is expected to fail. It passes without the computation.
