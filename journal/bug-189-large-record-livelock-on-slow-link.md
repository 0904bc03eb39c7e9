# Bug 189: slow receivers of a large invalidation evict each other (open)

- **Found by** an independent model-written test of [bug 162's fix](bug-162-large-invalidation-livelock.md), which is incomplete.
- **Symptom.** With `-Xmx1g`, 8 event loops and 70 idle clients behind 4 Mbit/s, no client served 430 s after a commit with a 2 MB record.
  The server had sent 210 MB where 140 MB suffice, and logged 41 eviction warnings. With `-Xmx4g` it logged none, and 58 served after 315 s.
- **Cause.** With `TCP_NOTSENT_LOWAT`, the server sees progress in steps of about 64 KiB. A receiver below about 64 KB/s exceeds
  `FRAME_STALL_NANOS`, so a further frame is admitted, which slows all of them. The copies then exceed the buffer budget, and each evicted
  client starts the record again.
- **Why it stays.** No fix was tried. A longer stall timeout only lowers the rate at which this starts, and lets a stalled client delay
  the others for longer, which worsens [bug 182](bug-182-slow-clients-delay-large-records.md). Sharing the record's bytes between
  connections should fix both.
- **Expected failure.** `BufferBudgetTest.slowReceiversOfLargeFramesDoNotEvictEachOther`.
