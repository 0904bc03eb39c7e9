# Bug 840: read-only queries with many keys exhausted the servers' heaps

- **Found by:** a model's independent test.
- **Symptom:** 24 threads asked for the ten best members with any of 1,000 keys, and servers with `-Xmx256m` ended with `OutOfMemoryError`.
- **Cause:** A union kept a cursor for each key, and each cursor a block and an index of every run on its path: about 100 MiB for one query. A read declared only its reply.
- **Fix:** Each page is evaluated within a `QueryMemory` of a 1,024th of the heap, at least 1 MiB.
  - A key whose cursor does not fit keeps only its position, and opens a cursor again when its turn comes. That also bounds trees with large nodes, and intersections.
  - A query's cursors share indexes up to the same amount, and its terms share one view of each map.
  - Loaded tables, large indexes and long suffixes cannot be dropped. A query that exceeds the amount with them starts again in a queue that runs one at a time, so small loads do not wait for it.
    There it may keep an eighth of the heap, and is refused beyond that.
  - `UnionScan` keeps only the entries that fit in a page. It had kept up to 512 of 16 KiB.
- **Rejected:** Splitting the keys into groups of 64. For an intersection, the parts multiply. Declaring the cursors to the `ReadQueue` leaves 100 MiB for one query, and stops all loads while it runs.
- **Cost:** The server's CPU time for one `withAnyKey` query, with `-Xmx1g` and 400,000 index entries, in three alternating runs on a busy host:

  | Keys, limit | Release 0.4 | Fixed |
  |---|---|---|
  | 5, 10 | 0.28, 0.40, 0.48 ms | 0.31, 0.43, 0.35 ms |
  | 1,000, 10 | 17, 16, 16 ms | 17, 18, 16 ms |
  | 1,000, 4,000 | 117, 110, 143 ms | 209, 241, 233 ms |

- **Remains:** A query is charged the tables that it loads, not those that it finds cached and that are evicted while it runs.
- **Tests:** `SelectionCursorTest` compares every selection with a model, also with no cursor kept. The family's `RequestShapesTest` sends each type of request at its largest on 32 connections to a
  process with `-Xmx256m`, and fails for a message type that has no shape. On release 0.4, its union on a tree of 64 KiB nodes ended the server.
