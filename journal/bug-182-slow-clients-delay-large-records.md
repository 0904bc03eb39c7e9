# Bug 182: slow clients delay the others after a large commit (open)

- **Found by** an independent model-written test of [bug 162's fix](bug-162-large-invalidation-livelock.md), which caused it.
- **Symptom.** With `-Xmx1g` and 40 idle clients behind 15 Mbit/s, a commit of a million objects kept 10 local clients from committing for
  21 to 33 s, against 8 s before that fix. Some got `CommitOutcomeUnknownException`. No loss or wrong answer was seen.
- **Cause.** Each connection copies the 2 MB record, and such copies share a quarter of the buffer budget. A slow receiver keeps its share
  while it makes progress. The other connections' pongs and commit replies wait behind their record.
- **Why that fix stays.** Without it, the slow clients never caught up, and 400 fast ones evicted each other for over a minute.
- **Not tried.** Sharing the record's bytes between connections, which copy it in slices as their sockets drain. That needs no admission.
- **Expected failure.** `BufferBudgetTest.slowReceiverDelaysOtherLargeFramesForAtMostThreeSeconds`.
