# Bug 204: a large load was repeated indefinitely

[Streams with credit](../streams.md) have replaced this fix. That entry names the tests that keep its scenarios.

- **Found by** an independent model-written test of slow links. It was a regression of [bug 190](bug-190-large-load-timeout.md)'s fix.
- **Symptom.** A load of 60 MB at 6 Mbit/s was still blocked after 421 s, while most of another client's loads of 2 MB failed.
- **Cause.** The server disconnects the holder of a contended reply budget after 60 s. The client repeated the load, and its timeout
  excluded every discarded transfer.
- **Fix.** `TransferWait` decides which time a read's timeout excludes, here and for [bug 205](bug-205-loads-behind-own-replies.md).
  From a read's second discarded transfer on, the time counts when the link is lost.
- **Failed attempt.** Leaving the expiry to the next tick. The client reconnected first, and a third transfer held the budget for 60 s.
- **Rejected without a trial.** Counting the first one too. Any failover would then fail a load that had run for `unavailableTimeout`.
- **Cost.** Such a load still delays others' large loads for twice 60 s, and then throws `UnavailableException`.
- **Tests.** In `ReadWindowTest`: `largeLoadSurvivesOneDiscardedTransferAndTimesOutAfterTheSecond` and
  `completedTransfersDoNotCountAfterReconnections`.
