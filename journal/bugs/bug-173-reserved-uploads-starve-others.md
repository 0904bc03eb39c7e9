# Bug 173: large commits with reservations starve another large commit

- **Found by** an independent model-written test of the fix for bug 156, which introduced it.
- **How it showed.** While jobs committed 9 MiB each with reservations, an unrelated commit of 9 MiB was not admitted within 30 s at `-Xmx256m`.
- **Cause.** `UploadPermits` granted no oversized upload while one with a reservation was queued, even if that one waited only for its own lane.
- **Fix.** An upload yields only to a reserved one that does not fit beside it, and only once. So the lanes alternate if their commits do not fit
  together. A vote that waits for locks is refused only if a reserved upload needs its memory.
- **Cost.** A reserved upload can wait for one other commit for each reserved upload before it.
- **Test.** `UploadPermitsTest`.
