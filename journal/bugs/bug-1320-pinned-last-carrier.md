# Bug 1320: a pinned caller deadlocked every virtual thread

- **Found by:** a model's independent test of the fix of bug 860. No release has it.
- **Symptom:** In a JVM with no more carriers than clients, which logged through Logback, no virtual thread ran again after a reset connection.
- **Cause:** A pinned caller logged the disconnection, and parked its carrier at the appender's lock behind an unmounted virtual thread.
  That thread was woken first, and no carrier was left for it.
- **Fix:** One carrier is never pinned. A caller that would take it leaves its task to the event loop. See [pinned-callers.md](../pinned-callers.md).
- **Cost:** With one carrier, every request of a virtual thread passes to the event loop; [the design](../pinned-callers.md#cost) has the
  figures.
- **Tests:** Three tests in `BusyCarriersTest` block the tasks of four schedulers until a later virtual thread has run: on one carrier,
  on three, and with `maxPoolSize`. All three failed without the limit.
  The original case passes 567 resets on one carrier and 1,134 on two, and that of bug 860 passes 898 computations.
