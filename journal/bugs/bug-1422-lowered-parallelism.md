# Bug 1422: pinned callers can take every carrier after the parallelism is lowered (open)

- **Found by:** a model's reading, as the remainder of [bug 1320](bug-1320-pinned-last-carrier.md), and then shown by a test.
- **Symptom:** After `VirtualThreadSchedulerMXBean.setParallelism` lowers three carriers to two, two sessions that wait for another virtual thread stop all of them.
- **Cause:** The limit on pins uses the parallelism at the JVM's start. It counts neither the application's own pins nor those of a second copy of the library.
- **Fix:** None. Reading the parallelism at each pin would add to every miss, and would not cover the other pins.
- **Test:** `BusyCarriersTest.tasksThatWaitForAVirtualThreadLeaveItACarrierAfterTheParallelismIsLowered`, which is expected to fail.
