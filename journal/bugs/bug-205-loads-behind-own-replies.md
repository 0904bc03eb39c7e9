# Bug 205: loads timed out behind the client's own replies

[Streams with credit](../streams.md) have replaced this fix. That entry names the tests that keep its scenarios.

- **Found by** an independent model-written test of slow links.
- **Symptom.** Of 200 concurrent loads of 1 MB at 100 Mbit/s, 83 threw `UnavailableException` while replies arrived at full speed.
- **Cause.** [Bug 190](bug-190-large-load-timeout.md)'s fix counted each tick that completed a reply. With replies shorter than a tick,
  that is every tick.
- **Fix.** `TransferWait` also excludes a tick that completes a reply to a request that may precede the read: one that was sent before the
  first tick after the read's start or last progress. Those are finite, so an unanswered read still times out beside later loads.
- **Rejected without a trial.** Comparing with the read's own request ID. A server answers the requests for several objects in turn.
- **Cost.** An unanswered read times out up to one tick later for each such reply.
- **Test.** `ReadWindowTest.concurrentLoadsDoNotTimeOutWhilePrecedingRepliesArrive`.
