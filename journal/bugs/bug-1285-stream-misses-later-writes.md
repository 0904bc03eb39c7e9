# Bug 1285: a stream of a union or an intersection misses later writes (fix undone)

- **Found by:** a model's comparison of the promises of releases 0.3 and 0.4. The manual of 0.4 stated the behaviour.
- **Symptom:** A cursor shows its transaction's later writes of keys that it has not reached. A stream of `withAnyKey`, `withAllKeys`, `intersect`, or `startingWith` on a multi-valued index did not, and so returned deleted members.
- **Cause:** A server evaluates these queries, and each request carried the operations that the transaction had when the cursor was opened.
- **Tried, in 7bdcab25:** Once such a cursor is open, `MapChanges` lists the keys that are written. `ReopeningCursor` finds the first unread position among them, and opens the query again when it reaches it. Its pages then start at 16 entries.
- **Rejected:** Reopening after every write costs a round trip for each member of a loop that deletes or updates what it reads. A query for each written position costs one for each of many insertions ahead of the cursor.
- **Cost:** None in a read-only transaction. A loop that writes the next entry at every step takes a round trip for each, and sorts the transaction's unread operations each time. This was not timed.
- **Undone (bug 1334):** A model's independent test ran a loop that follows the manual of 0.4: it streams a union, and adds 30 days to each member's sort value. It met each member again, and
  saved 126 updates instead of 10, without an error; without a bound it never ended. Release 0.3 promised that a cursor shows such writes, and 0.4 that these streams do not. One call cannot
  keep both, and the later release has the users, so its rule stays.
- **Test:** `CombinedQueryTest.updateLoopOverAUnionMeetsEachMemberOnce`.
