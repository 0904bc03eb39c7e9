# Bug 189: slow receivers of a large invalidation evict each other

[Streams with credit](../streams.md) have replaced this fix. That entry names the tests that keep its scenarios.

- **Found by** an independent model-written test of [bug 162's fix](bug-162-large-invalidation-livelock.md), which is incomplete.
- **Symptom.** With `-Xmx1g`, 8 event loops and 70 idle clients behind 4 Mbit/s, no client served 430 s after a commit with a 2 MB record.
  The server had sent 210 MB where 140 MB suffice, and logged 41 eviction warnings. With `-Xmx4g` it logged none, and 58 served after 315 s.
- **Cause.** With `TCP_NOTSENT_LOWAT`, the server sees progress in steps of about 64 KiB. A receiver below about 64 KB/s counted as
  stalled, so a further copy was admitted, which slowed all of them. The copies then exceeded the buffer budget, and each evicted
  client started the record again.
- **Fix and cost.** Those of [bug 182](bug-182-slow-clients-delay-large-records.md): connections share the record. A longer stall timeout
  would only have lowered the rate at which this starts.
- **Measured.** All 70 clients served at the end of the same run, and 171 MB had been sent.
- **Test.** `BufferBudgetTest.slowReceiversOfLargeFramesDoNotEvictEachOther`.
