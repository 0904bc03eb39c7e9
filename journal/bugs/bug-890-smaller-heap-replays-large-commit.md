# Bug 890: a member with a smaller heap crashed at each replay of a large commit

- **Found by:** a model's independent test.
- **Symptom:** Voters with `-Xmx1g` saved 450,000 entries in one commit. A replica with `-Xmx256m`, added afterwards, ended with `OutOfMemoryError` at each start.
- **Cause:** Admission knows only the heaps at the time of the commit, and a member applied any entry.
- **Fix:** `ReplayGuard` gets a commit's size before apply allocates it. If its own limit would have refused that size, and a peer has applied the commit, the log treats the entry like a damaged one,
  and the member copies the store. The size does not tell the number of changed nodes, so a member whose heap is below all recorded ones also copies for a map write that might need too many.
  If no peer has the commit, as after all heaps were reduced, the server logs the remedy and tries, because the formula is the primary's and a follower needs less.
- **Rejected:** Spilling more. The decoded operations and the unsplit leaf are each as large as the commit. Purging large entries early misses a restart with a smaller heap.
- **Cost:** A pass over each commit's writes. No format or protocol changes.
- **Remains:** A standalone server that restarts with a smaller heap before its checkpoint needs the earlier heap once. A `clear` of a large map has a small entry, and is applied.
- **Test:** `SmallHeapReplayTest`.
