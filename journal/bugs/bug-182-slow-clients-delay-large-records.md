# Bug 182: slow clients delay the others after a large commit

[Streams with credit](../streams.md) have replaced this fix. That entry names the tests that keep its scenarios.

- **Found by** an independent model-written test of [bug 162's fix](bug-162-large-invalidation-livelock.md), which caused it.
- **Symptom.** With `-Xmx1g` and 40 idle clients behind 15 Mbit/s, a commit of a million objects kept 10 local clients from committing for
  21 to 33 s, against 8 s before that fix. Some got `CommitOutcomeUnknownException`. No loss or wrong answer was seen.
- **Cause.** Each connection copied the 2 MB record, and such copies shared a quarter of the buffer budget. A slow receiver kept its share
  while it made progress. The other connections' pongs and commit replies waited behind their record.
- **Fix.** A record above 256 KiB is a batch of its own, from the tail and from disk. `LargeRecords` interns it, and `FrameWriter` sends it
  from that array. Its connections are charged equal parts of it, so stalled clients cannot retain records without limit. The admission
  is removed. The frames are unchanged.
- **Rejected.** Charging the whole array to each event loop would count it eight times, and evict clients during a series of large commits.
- **Measured.** The local clients' longest time without a commit was 5 to 6 s, with no failure.
- **Cost.** Clients on one link receive the record in parallel, so the first of them finishes later. If clients are in the middle of so many
  different large records that these exceed the budget, the longest stalled are still closed. Small invalidations take no new lock or
  copy; their throughput was not measured.
- **Tests.** `LargeInvalidationTest`, and in `BufferBudgetTest`, `slowReceiversDoNotDelayTheLargeFrameOfAFastOne`,
  `stalledReceiverIsChargedTheWholeArrayOnceTheOthersHaveReceivedIt` and `framesKeepTheirOrderAroundASharedArray`.
