# Bug 1194: a short burst was refused as overloaded

- **Found by:** a model's independent test of the [overload control](../overload-control.md). No release had the bug.
- **Symptom:** 20,000 virtual threads started within 0.2 s on four CPUs. Each computed for 1.3 ms and loaded one object. In 3 of 4 runs, about 11,000 reads threw "The client is overloaded".
- **Cause (inferred, not traced):** A wait for a load lasts until its caller runs again. Callers that had their reply waited for a CPU behind the unstarted threads, so the queue of loads grew while the burst drained.
- **Fix:** To start a limit, a client's queue counts only as far as it exceeds the virtual threads that wait for a CPU. The JVM's own limiter covers those. The case then passed 4 of 4 runs, and failed 2 of 2 with the subtraction disabled.
- **Cost:** Under a shortage of CPUs, a client's limits can start later. With the fixes of 1190 and 1191, one run of the journal's command with `--duration 40` kept 3,038 to 4,504 commits a second, and drained in 1.1 s.
  Its measured peak was lower, 2,530, because other work shared the CPUs. Saturated links and the overload of few clients were not measured again.
- **Test:** `OverloadLimiterTest.burstWhoseCallersWaitForACpuIsNeverRefused`. No unit test covers the wiring in `BlockingClient`.
