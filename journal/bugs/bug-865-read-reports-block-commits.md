# Bug 865: read reports blocked all commits on a slow link

- **Found by:** a model's independent test of release 0.4.
- **Symptom:** After 40 s of cache hits on a link of 100 KiB/s, a commit of 100 bytes failed.
- **Cause:** Reports of up to 160 KiB a second were queued without a limit in the bulk lane, whose single frames keep their order.
- **Fix:** A report is sent only if the bulk lane has credit and no large backlog. Until then the bounded sample stays in the `ReadReporter`.
- **Failed first:** Requiring that the connection has no unsent bytes. The ping of the same tick is still unflushed, so a quiet client never
  reported. `RoundTripTest` and the simulation's coverage showed that.
- **Remains:** Reports can still fill such a link's window, and a vote waits for that: 0.5 s in the original case.
- **Cost:** A client without credit reports fewer reads, so its server ranks popular objects from a smaller sample. Not timed.
- **Test:** The client's `PopularObjectsTest.noReportIsQueuedWithoutCredit`.
