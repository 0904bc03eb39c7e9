# The sorted map

## Problem

One stale or half-updated index node that is written back corrupts a tree for everyone. Snapshot
isolation detects only write conflicts, so a transaction may choose a leaf through a parent that has
changed since.

## Soundness

| Option (reasoned about) | Verdict |
|---|---|
| Read checks on the whole path, as in ZODB's BTrees | Every split conflicts with every writer below that parent, and every commit locks the root |
| Merging concurrent leaf states | The server would need application classes, and merging with an unlinked leaf loses keys |
| **Key ranges in nodes** | Chosen. Whatever changes a range writes the node, and whatever unlinks a node deletes it |

Sibling links and subtree counts are left out, because each would make a change write another node.
A cursor descends from the root for every leaf instead, which also lets a transaction change the map
while it iterates. The root keeps its OID, so a handle never changes.

Keys are order-preserving bytes. Nodes therefore need no comparator, and values stay encoded, so old
code cannot damage the entries that it does not touch. Strings are encoded by UTF-16 unit: UTF-8 order
differs from `String.compareTo` above U+D7FF, and cannot hold an unpaired surrogate.

## Node representation

The first version stored each entry as a CBOR array and decoded it into three or four Java objects. In
a profile of `catalog` (400 clients in one JVM, 0.5x) the median collector pause was 63 ms, and node
decoding was among the largest allocation sites. The decoded cache also underestimated such nodes.

A node is now one byte array and one offset array, and an article's keywords are one string instead of
a set. Decoding a node allocates five objects whatever its size, and the size limit is exact. A generic
CBOR viewer shows the entries as one byte string.

The gain is not established. The runs before and after shared the machine with other work, at load
averages of about 50 and 140:

| Per entry, 1 million entries | Entry objects | Packed |
|---|---|---|
| `buildFromSorted` with commit | 0.93 µs | 0.81 µs |
| `contains` | 5.0 µs | 6.0 µs |
| Whole range, decoded nodes | 0.10 µs | 0.41 µs |
| Whole range, uncached | 0.74 µs | 1.6 µs |

Iteration now copies each entry, so part of its loss is real. The change was kept for its effect on the
heap; the collector pauses have not been measured again.

## Slow runs after heap growth

Among a million keys, `add` with 300 keys per commit seemed to have slowed from 77 µs at 644f968 to 265 µs. The suspect was
the map of decoded nodes that a transaction has kept since. **Wrong guess:** the time has two modes, and a median
of three can fall in either. Each pair of rows alternated, the first on one machine and the second on two:

| Version | µs per key |
|---|---|
| 644f968 | 122, 66, 108 |
| 1440409 | 66, 48, 245 |
| 4f127bd | 254, 71, 76, 293; 42, 79, 279, 72 |
| 4f127bd, `-Xms8g -Xmx8g -XX:+AlwaysPreTouch` | 57, 86, 64, 57; 48, 67, 58, 54 |

By the GC log, the heap had grown to 4,920 to 5,372 MiB in the three slow runs of 4f127bd, and had at most 4,440 MiB in
the others. `remove`, which commits nothing, was slow in the same runs. That points to page faults on memory that
the JVM touches for the first time; they were not counted. The cached whole range behaves alike: 0.27 to 0.98 µs per key
with the default heap, and 0.10 to 0.18 µs with the pre-touched one. A decoded `get` hardly does: 69 to 195 ns, and 61 to 128 ns.
