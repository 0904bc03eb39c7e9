# Fewer dependent misses

## Problem

A miss costs a round trip, and a transaction's misses usually wait for each other. A plain loop of `get` over a list took
27 times as long as `getAll`. ZODB read a cold BTree one object at a time. A `vandel` render makes 26 dependent misses at
p99, so a round trip of 250 µs exceeds its limit of 5 ms with any threading.

## Loops

`ReadAhead` is in the byte-level client, where envelopes list references, so typed code and the agent share it. It fetches
synchronously, through the bounded `Fetch`: a background prefetch would transfer objects of any size on a guess.

The test is a ZODB BTree of 20,000 mappings, inserted in random order, each with one persistent child. That is 40,955
objects, read in key order through an agent with an empty cache.

| Design | Requests to the server |
|---|---|
| None | 40,955 |
| Two misses in order start a window that grows; many other misses in between make it follow references | 15,698 |
| A miss counts for the element that refers to its object, and a list continues the previous list's run | 972 |

The first design passed every test with one long list, at under 40 requests for 4,000 objects. A BTree is a thousand lists of
twenty, and each had to show its pattern and its depth again. What remains is one request per bucket, since each bucket
names only the next.

## `vandel`

Its objects list no references, so only statistics can help. `java experiments/miss-model/MissModel.java` counts the misses
of a render at 1x for a client that knows every object's popularity. The model's first row is near the measured 6.1 and 26.

| Policy | Mean misses | p99 | Extra objects sent |
|---|---|---|---|
| The best cache, with invalidations | 5.62 | 23 | |
| Predicted successors, seen three times: first 300,000 renders; after a million | 5.04; 4.52 | 20; 18 | 0.5; 0.8 per render |
| The same, seen twice | 4.85; 4.36 | 20; 17 | 1.1; 1.8 per render |
| The best cache, always refreshed | 3.62 | 14 | 37,900 a second (52 MB/s), of which 6,400 save a miss |
| Refreshed and predicted | 3.02 | 11 | |

**Refreshing or pushing would meet the limit at 250 µs, at more than double the servers' loads.** We had expected the hottest
objects to matter. The gain is in the 13,860 parents of leaves: a client reads a typical one less often than it changes. That
also explains why refreshing by a client's own counts removed only 3 to 8% of the misses (`candidates.md`): no client reads
those nodes often enough to learn their value. Only a server knows it. Pushing them costs six objects per saved miss, each
written to a client's cache disk, and grows with the load. We first judged that it pays only with a long round trip and spare capacity. It was built later
([popular-objects.md](popular-objects.md)), and so was a prediction that learns from reports instead of the one below.

**Predicted successors are built.** Clients render the same pages, so a server records which object each transaction loaded
next, and sends it along once it has seen the pair three times. A successor that was sent is never asked for, so one
prediction in 16 is withheld to test it. The table has 4 million entries of 8 bytes.

With one server, 100 clients and a million objects at a fifth of their size, three steps of 15 s at 1x had 71.9, 72.2 and 73.0% hits,
against 67.4, 67.7 and 68.4% without it: 14% fewer misses in the first minute. That run predicted after two sightings. We then chose three,
because in the model it wastes less than half as many objects and keeps most of the gain. The limit at 250 µs is still out of reach: 18 round trips take 4.5 ms by themselves.
