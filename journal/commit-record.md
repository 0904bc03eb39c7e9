# The commit record

**Problem.** A trial of the product as a publisher's developer would use it could not tell who changed an article. The change log had each commit's time, label,
metadata and added references, but only the name that the client chose. And its invalidation names the changed nodes of a map, from which neither undo nor the
history of a key can tell the keys. The record must add nothing to a load, and little to a publish, which writes 242 index entries.

## Written keys

`experiments/undo/WriteSetCost.java`, on f2d396a8, encodes the write set of one publish with synthetic keys:

| Option | Bytes | Time | At 1,200 publishes a second, for 25 hours |
|---|---|---|---|
| Every key, with prefix compression | 5,795 | 8 µs | 626 GB on each server |
| **Keys of plain maps; of an index only its root** | 16 | 0.05 µs | 1.7 GB |

The design asked for every key, and for the checked index definitions, so that undo could invert the operations. But an index's entries are a function of the member and
the stored definitions, and [undo](undo.md) is better off computing them. Sharing the keys' common suffix would have cut the first row to about a third (estimated, not built).
It would still be six times the rest of the commit's change log entry, and every client that catches up makes a server read those blocks. The checked definitions are
not recorded either: the member's header names its collection.

With 8,000 publishes on a standalone server (`experiments/undo/PublisherBatch.java`, alternately, on a busy host):

| | 98945cd5 | f2d396a8 |
|---|---|---|
| Change log bytes per commit | 303, 304, 304 | 319, 319, 319 |
| Server CPU per publish, µs | 1,908, 2,204, 1,914 | 2,076, 2,462, 1,604 |

The CPU times differ by less than their noise, and the encoder's 0.05 µs is the better figure.

**Where it is computed.** Apply could derive the keys from the logged operations, which would keep them out of the replicated log. But it cannot tell an index from a plain
map without reading the store, which may be ahead during a replay, and old entries would replay to other records. So the primary encodes the write set where it
decodes the vote, off the commit thread, and logs it. The price is that a plain map's keys are in the log twice.

**Bound.** Every reader of the change log holds a whole record. Beyond 1 MiB of keys, a map is recorded as written entirely, like a `clear`. Undo then compares two
snapshots of the map, and any later write of it is a conflict.

## The writer

A standby passes a large vote to the primary as bytes, without decoding it.

| Option | Result |
|---|---|
| The client states its certificate's name, and its server compares | The client must track which certificate each connection presented, since certificates are reloaded |
| A message that wraps a forwarded vote | A second kind of upload in the flow control and the spool |
| **The client's server appends a tagged field** | The last field with a tag wins, so the bytes before it stay untouched |

An upload could end with the header of an unknown field whose length covers the appended one. So the server reads the writer back from the spooled vote, and refuses another name.

## Searching

`ListCommits` filters on the server, and returns after 8 MiB of the log, so that catch-up reads get their turn. An object's revisions need no search: each version's
start leads to the one before. A key's could follow the versions of its leaf, but that takes two round trips for every write of any key in the leaf, so they use the search.
An index of the log by OID or label was not built: it would cost every commit, for queries that people make by hand. `experiments/undo/SearchCost.java` searches 5 million
commits (685 MB, in the page cache) in 0.2 µs each by label, 0.4 to 0.6 by key, and 0.6 to 0.7 by OID. The last was 0.9 with stream builders, and while it decoded the keys of every map.
So a whole day at 1,200 commits a second should take 20 to 75 s. Unlike feeds, a search does not turn to a peer when the server's own log is damaged: it reports the
shorter log, and `tidemark undo` refuses instead of undoing a part of a batch.
