# Reading maps in one round trip

## Problem

A cold lookup cost a round trip per level and one more for its value. In `publishing`, new articles arrive faster than one
client reads them, so nearly every lookup is cold. The word index was worse: a publication changes about 240 leaves, which
were estimated to hit a cache 0.6% of the time and to cost 400 clients up to 14 cores of invalidations.

## Decision

One request, `Fetch`, reads ahead at the snapshot. It carries OIDs, or a query of one map: keys, a range or an intersection.
The rules are I7, M6 and M8 in `docs/consistency.md`.

| Question | Options | Chosen, and why |
|---|---|---|
| What a reply of entries is | A list with a continuation token; or a leaf that is not stored | The leaf. Its range says what was answered, so the tree cursor continues from it unchanged, a page can replace any missing node, and the overlay of own operations and the serializable ranges needed no second version |
| When referenced objects are read | At the server's published TID, as first designed; or at the snapshot | The snapshot. An object that changed in between would be useless to the transaction that asked. The proof of I7 needs only that the published TID is read first |
| Whether a fetch must return what it names | Yes, with pending fills; or no | No. The server omits what is large, damaged or beyond its limit, and the ordinary load then runs. So there is one bounded reply, and a damaged neighbour fails no read |
| Where fetched versions wait | Only in the cache; or also in the transaction | Also in the transaction, up to 1 MiB. The cache may decline them, and scans bypass it |
| How a server knows an uncached map | The root's stored kind; or the kind of the write, which the vote compares with the root's | The write's. At a replay the root may already be deleted, and an imported map has no kind until its handover |
| The list of changed nodes | A second change log; or a field of the commit's record | The field. It takes the bytes that the invalidation had, and backups read it. We missed that a resumed export also follows invalidations; it now reloads these nodes |

## Wrong guesses

**"The invalidation names only the map" is not sound.** A client can cache the absence of an OID that is not issued yet, for
example in a scan. When a split then creates an uncached node with that OID, nothing closes the absence, and an export from
that client reports a missing object. Closing every such absence at the server would make each load check the OID counter. So
the invalidation also names new nodes. A client that loads an uncached node by its OID closes the range at its snapshot, because
a second transaction may have joined that load.

**"Cached or uncached" is not the user's to know.** The last leaf of a section changes 77 times a second at 28x, while a client
reads it 4 times; at 1x in a quiet hour it would always hit. We first considered the leaf's age, which slows the warm-up of every
freshly built map. `LeafBudget` lets each hit pay for four transfers of leaves, our estimate of the ratio of a round trip's CPU time to
a leaf's. Without credit a miss asks for entries only. Leaves that have not changed since the client first used the map are free.

## Planted bugs

| Bug | Caught by |
|---|---|
| I7: ranges stand as sent, whatever the watermark | The simulation (P2), and three scripted races |
| I7: the recent invalidations count as complete | Two scripted races. Not tried in the simulation |
| M8: uncached nodes enter the cache | The simulation (audit), and three tests |
| M8: a query reads at the published TID | The simulation (M3), and one test |
| M8: new nodes are not invalidated | `UncachedMapTest` |
| M8: the record omits the changed nodes | The restore in `UncachedMapOperationsTest` |

The simulation runs a fetch as one step, so it cannot show a server that reads the published TID after the objects.

## Measurements

`RoundTripTest` and `UncachedMapTest` count requests: one for a cold lookup with two levels of references, one for a limited
range with its values, and one for each query of an uncached map. A commit that rewrites 100 keys all over an uncached map invalidates one OID.
What `LeafBudget` and uncached maps each gain in time was not measured.

A render took two round trips, because its second query needs a component of the article. We thought that a server could not
derive a key from a value, but it can from an entry: see [joins](joins.md).
