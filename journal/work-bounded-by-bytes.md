# Work bounded by bytes, and work that ends

Bugs 771, 781 to 783 and 943 had one cause: a batch was a count, chosen from the sizes of earlier batches. Bugs 889, 896 and 910 were calls whose work
did not follow their input. The rule is now: learn the sizes before the transfer, count every byte that a batch keeps, and spend a budget in the order in which
progress is counted. Earlier sizes are only a hint below such a bound.

All figures are from a busy host, with client and server on three CPUs.

## Loading a prefix

`loadVersionPrefix` serves every job that reads members. It requested all its OIDs and dropped the excess, so a job's transfer was quadratic.

| Option | Result |
|---|---|
| A limit in `Load` | Exact, in one round trip. Not built: it needs a protocol version, a client must still work with servers of 0.4, and loads join each other in flight |
| Always describe, then load what fits | An earlier trial downloaded 422 MiB for 419 MiB. But it adds a round trip to every small job, and a stored size says little about an expanded one |
| Keep the dropped versions for the next call | Not built. Most callers begin a new snapshot for each batch, and a kept version's open range becomes stale |
| **`PrefixLoader`** | Chosen |

`PrefixLoader` takes local versions one by one. One miss is loaded. Up to 64 go into a `Fetch`, whose reply the server bounds, so a small job has no added round
trip. Other misses are described, and a transaction keeps those sizes, so a feed or scan, which describes its OIDs anyway, pays nothing.

It requests a quarter of the limit in stored bytes first, and then divides by the expansion that it has seen. Without that, text that compresses threefold
would be transferred three times. A request never exceeds the limit in stored bytes, apart from a single object, and a call that drops anything has returned the limit in expanded
bytes. So the transfer is at most the stored plus the expanded size of the data. Replies stay compressed until they are returned.

The index knows only an upper bound of 64 KiB for an object that is stored as a delta, which would have cut a batch of recently edited objects to 16. `ObjectDescriber` now measures
such an object if it is resident.

Round trips, as the elapsed time over a link with a delay of 100 ms, for members of 100 B. Fractions are CPU time. One run each:

| Call | 10 members: bc565ad8 | Now | 1,000 members: bc565ad8 | Now |
|---|---|---|---|---|
| Feed of the creations | 7.1 | 3.1 | 16.6 | 4.4 |
| Feed of the deletions | 10.2 | 6.1 | 50.3 | 12.5 |
| `insertAll` | 2.3 | 2.2 | 11.0 | 10.6 |
| `buildIndex` | 8.5 | 8.5 | 15.2 | 15.1 |
| `checkIndexes` | 5.1 | 5.2 | 12.3 | 13.1 |
| `countByKey` of an intersection | 1.1 | 1.0 | 4.4 | 4.3 |
| `updateAll` | 15.7 | 15.5 | 132.7 | 131.6 |
| `deleteAll` | 5.2 | 4.3 | 8.7 | 8.4 |
| Undo of that | 6.2 | 6.3 | 11.7 | 12.8 |

Feeds gain because their batches no longer start at four objects. A feed's position is now that of its first pending OID, so it still advances with each batch.

## Bulk loads

| Option | Result |
|---|---|
| Each worker takes 16 values at a time, and encodes them | Not built. It is still a count: 16 values can have 1 GiB. It also needs the stream's iterator |
| A thread of its own turns the stream into a queue | Not built. Even a load of one value would leave the caller's thread and its thread-local state |
| **The caller reads, encodes and hands over batches** | Chosen. A worker uses that encoding for the unique keys, so the number of encodings is the same |

Microseconds for each member, old and new alternately, for 300,000 members of 100 B and 15,000 of 11 kB of text:

| | 100 B: bc565ad8 | Now | 11 kB: bc565ad8 | Now |
|---|---|---|---|---|
| `insertAll`, elapsed | 15.5, 11.1, 11.1 | 13.5, 11.9, 11.1 | 102, 91, 86 | 105, 91, 86 |
| Its client CPU time | 27.6, 18.9, 20.1 | 22.6, 20.4, 17.7 | 173, 117, 136 | 166, 128, 121 |
| Of which the calling thread | 2.8, 1.7, 1.9 | 1.0, 0.9, 0.9 | 12, 10, 9 | 18, 12, 11 |
| `buildIndex`, elapsed | 8.4, 6.6, 5.4 | 7.2, 7.1, 6.9 | 60, 65, 54 | 52, 34, 23 |
| Its client CPU time | 13.7, 8.4, 7.9 | 10.2, 10.2, 9.8 | 84, 62, 59 | 66, 37, 29 |

The calling thread is now the serial part, with 5 to 10% of the CPU time here. That would limit a load to about 80,000 articles a second; a load on many CPUs was not measured.
A build of tiny members pays for its descriptions, by about a quarter in the two quieter runs.

## deleteAll

Bounding the OIDs, or the last position, at the start does not suffice. A write can move an old member before any position, so only one snapshot shows all members that match
throughout. In that snapshot more members are outdated when their turn comes, and skipping them would need another pass. So the call computes their entries and tests them itself.
If the snapshot expires, or the cache's generation ends, it starts again in a new one, and ignores the OIDs that are issued from then on.

The first version read the held snapshot directly, and so lost the retries of `read` during an outage. Each page is now listed inside a `read`.

## Intersections

| Option | Result |
|---|---|
| Refuse above a number of parts | It would refuse queries within the documented limits |
| Always intersect on the client | Transfers every candidate, where a server skips them. Two terms of 1,000 keys take only four requests as a product |
| **The product up to 16 parts, then a cursor for each term** | Chosen. A term with one key cannot be split, so it accompanies each of the others and filters them on the server |

The switch wastes at most 16 requests. The pages of a term's own cursor have no members or joins, and grow from 256 to 4,096 entries.

## The generic test

`BulkShapesTest` generates runs of sizes from 100 B to 1 MB, growing, shrinking and shuffled, with random, zero and mixed content. It runs 13 bulk calls on each of seven shapes, through
a proxy, and bounds the download (twice the data), the allocation, the batches and what a load reads ahead. It uses only the public API. Copied into a checkout of
0a9530cc with `DownloadCounter` and `TestDatabase`, it failed for all seven shapes. The worst values, for 43 MiB of data:

| Call | On 0a9530cc | Bound |
|---|---|---|
| `insertAll`, `insertAbsent` | Read 42 MiB ahead | 16 MiB |
| `buildIndex`, `checkIndexes`, `migrateTypes` | Downloaded 589, 327 and 1,339 MiB | 85 MiB |
| `updateAll`, `deleteAll` | Downloaded 497 and 283 MiB | 85 MiB |
| Scan, feed of creations, feed of deletions | Batches of 16, 14 and 28 MiB | 4 MiB |

`verify`, intersections and `deleteAll` beside writers have generated tests in their own classes; see the bugs' entries.

## What remains

- A feed takes two round trips for each commit that has deleted something, also if that was only a map's node.
- A job that takes a new snapshot for each batch describes its remaining OIDs again each time. With members of 1 MB that is about 1% of the transfer.
- Undo downloads the target of each restored reference once, only to see that it exists.
