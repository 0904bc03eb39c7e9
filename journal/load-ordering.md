# Ordering loads against invalidations, and verifying a returning cache

## Problem

A load reply computed before a commit can arrive after that commit's invalidation. The invalidation
finds nothing to close, and the reply then enters the cache as current. With 300 readers of a node that
changes 50 times a second this is routine. Separately, 400 clients with 2 million entries each must
return after a server restart without 800 million lookups and without reloading.

## What mature systems do

Read for this entry: ZEO at 21c78075 (`docs/ordering.rst`, `asyncio/client.py`, `ClientStorage.py`,
`StorageServer.py`) and NEO at dcdbdefb (`neo/client/app.py`, `handlers/master.py`). The rows marked *
come from the project's preliminary survey; their sources were not opened again.

| System | Late reply | Returning cache |
|---|---|---|
| ZEO 4 | The storage lock blocks loads during a commit. A client-side load lock serializes all loads, and one that is invalidated in flight is not cached. | |
| ZEO 5 and 6 | Prevented on the server: the thread that loads for a connection also sends its invalidations, so they cannot overtake. `ordering.rst` describes the race as scenario B2 and says that `loadBefore` alone does not fix it. The client tracks no loads. | The client sends its last TID. The server answers from a queue of 100 commits with a set of OIDs, or else the cache is cleared. Only TIDs are compared, so another history with a higher TID passes. `loadBefore` reads the cache before it looks at the connection. |
| NEO | Data and invalidations use different connections. `_loading[oid]` collects invalidation TIDs, and the first above the loaded version becomes its end. One lock covers lookup, registration, invalidation and fill; a lock per OID admits one load at a time. | If the last TID differs, in-flight fills and live objects are dropped, and so are all current entries*. |
| RelStorage* | No push: each transaction polls for changes in the SQL snapshot that also serves its loads. | Checks every cached object at startup. |
| Redis tracking*, Hazelcast*, Infinispan*, memcache leases* | A miss leaves a placeholder, which an invalidation deletes; only a live placeholder may be filled. No versions, so no snapshots. | Flush, or mark partitions stale. |
| Chubby* | A write waits until every caching client has acknowledged or lost its lease. | A new epoch flushes all caches. |

## Options

1. **Order on the server (ZEO).** Needs no client state. But a load that waits for the disk must then
   hold back its connection's invalidations, a chunked 64 MiB reply cannot be overtaken by pongs, and
   correctness rests on a threading detail of another process. Rejected.
2. **Placeholder that an invalidation cancels.** Safe, but it discards the late reply. The hot node is
   the object most often crossed, so it would be cached least. Rejected.
3. **Writers wait for caches (Chubby).** One slow client would stall all commits. Rejected.
4. **Collect invalidations on the pending load (NEO).** Safe in every arrival order, and the late reply
   is cached with an exact range. Chosen.

These were judged by argument, not built and timed against each other.

## How ours differs from NEO

- **No lock.** Registration, invalidation and install all run on the connection's event loop, so their
  order is program order. Hits read the index without a lock. A miss costs two thread hand-offs: to
  the loop and back.
- **Several loads of one OID can be in flight**, each with its own record (`PendingFills`). A miss joins
  an earlier request unless a noted invalidation already shows that the answer cannot cover its
  snapshot. If the answer still does not, it asks once more, without joining across snapshots. Joining
  only at equal snapshots would share almost nothing, because the watermark moves with every batch.
- **Own commits use the same records.** For a load, every noted TID is above the version's start, so the
  first would suffice. A commit is also noted with its own TID, which is why the record is a list.
- **Records belong to the connection** (`Link`). Nothing has to remember to clear them.

## Returning caches

At 1,200 commits a second, ZEO's queue of 100 covers 83 ms. Ours is the durable change log, which also
feeds live clients, so replay survives a server restart and costs what was missed. For long absences
the server sends a bitmap of changed OIDs, and the client closes those entries just above its old
watermark. The position includes a database ID and an epoch ID, because TIDs alone cannot tell a
restored server from the original.

## Smaller decisions

- **Silence is counted in timer ticks, not elapsed time.** After a long GC pause or `SIGSTOP`, timers
  fire before the socket is read. Elapsed time would make every paused client drop a healthy
  connection. The lease uses elapsed time, so safety is unaffected.
- **A client with one server waits four times as long** before it drops a silent connection. It has
  nowhere else to go, and 400 reconnections would add to whatever stalled the server.
- **The client checks I6 instead of waiting for it.** A reply that names a TID above the watermark is a
  protocol violation and drops the connection; the outcome query then decides.
- **A single configured address is not expanded** to the member list, and neither is one that the
  server does not list as its own. Both usually mean a proxy or a deliberate choice.

## Do the client's tests notice a missing rule?

Each rule was removed once, by a temporary edit, and the scripted tests were run. Every removal was
caught.

| Removed | Failing tests | For example |
|---|---|---|
| I3: noted invalidations close a late reply | 3 | `replyAfterItsInvalidationServesOnlyTheOldSnapshot` |
| I4: ranges close before the watermark moves | 1 | `watermarkIsPublishedOnlyAfterEveryRangeOfTheBatchIsClosed` |
| I5: the gap check | 1 | `omittedInvalidationStopsServingAndVerifiesAgain` |
| I5: messages of an earlier connection are discarded | 1 | `replyFromAnEarlierConnectionIsDiscardedAndTheLoadIsRepeated` |
| I6: a reply may not be ahead of the watermark | 1 | `acknowledgmentThatOvertakesItsInvalidationIsNotBelieved` |
| I6: own writes are closed by later invalidations | 1 | `ownWriteOverwrittenBeforeItsAcknowledgmentIsCachedAsClosed` |
| The lease expires | 3 | `pausedClientRefusesHitsBeforeAnyTimerHasRun` |
| The lease runs from the ping's send time | 1 | `bufferedPongDoesNotReviveAPausedClient` |
| A disconnection ends the lease | 4 | `disconnectedClientRefusesHitsBeginsAndCommits` |
| The clamp before a handshake | 1 | `rangeAboveTheWatermarkIsNotTrustedInTheNextServersHistory` |
| The epoch follows the watermark | 1 | `handshakePresentsTheEpochOfTheWatermark` |
