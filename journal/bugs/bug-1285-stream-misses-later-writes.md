# Bug 1285: a stream of a union or an intersection missed later writes

- **Found by:** a model's comparison of the promises of releases 0.3 and 0.4. The manual of 0.4 stated the behaviour.
- **Symptom:** A cursor shows its transaction's later writes of keys that it has not reached. A stream of `withAnyKey`, `withAllKeys`, `intersect`, or `startingWith` on a multi-valued index did not, and so returned deleted members.
- **Cause:** A server evaluates these queries, and each request carried the operations that the transaction had when the cursor was opened.
- **Fix:** Once such a cursor is open, `MapChanges` lists the keys that are written. `ReopeningCursor` finds the first unread position among them, and opens the query again when it reaches it. Its pages then start at 16 entries.
- **Rejected:** Reopening after every write costs a round trip for each member of a loop that deletes or updates what it reads. A query for each written position costs one for each of many insertions ahead of the cursor.
- **Cost:** None in a read-only transaction. A loop that writes the next entry at every step takes a round trip for each, and sorts the transaction's unread operations each time. This was not timed.
- **Tests:** `CombinedQueryTest.streamShowsLaterWritesOfEntriesThatItHasNotReached` compares each step of six queries, in both orders, with a new query. `deletesOfEntriesThatAStreamHasReturnedTakeNoFurtherRequest` counts requests.
- **Effect on programs of 0.4** (bug 1334, found by a model's independent test): a loop that moves entries ahead of such a stream now gets them again, as with any other stream. `upgrading.md` has the step.
