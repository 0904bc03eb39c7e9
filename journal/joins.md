# Joins: one round trip for a page

## Problem

A render of `publishing` looks up an article, reads its author, and lists its section. The section's key comes from the article, so it took 2.1 requests, and a
search 1.8. A request costs 65 to 75 µs of CPU time on both sides before any work, and with a network each is a round trip. PostgreSQL needs one.

## Decision

A query carries **dependent reads** (M11): for each of its entries, objects to load and ranges of other maps, which may have dependent reads too. They are hints.
The transaction keeps the replies, and its later ordinary reads find them. A joined page is a fact: all stored entries of an interval at the snapshot.
So own writes, serializable checks and the lease needed no change, and a wrong or omitted join costs only a round trip.

| Question | Options | Choice |
|---|---|---|
| Where a join's key comes from | The whole included value, as in an earlier patch; a field of the member; any component of the entry | The entry. The first allows one join for each index, and none on the member's reference. For the second, a server would expand and parse CBOR and evaluate key expressions in every request. The client describes the field as a sequence of integers and strings, which is all that the server knows of keys |
| How the user names it | A position; a function | `join(Article::section, query)`. The function is translated like an index's, once for each lambda, and found among the stored expressions. A value that the entries lack is an error, not a silent extra round trip |
| What a join returns | Tuples; nothing | Nothing. Tuples would need their own overlay of own writes, and their own read checks |
| Members of a word index | A reference in each entry, 3 of 26 bytes; a field of the key | The field. Stored entries did not change |
| The member's references | Always on request; a budget that each miss refills for 12 lookups | Always. The budget saved the server a read for each author, but makes the number of round trips unpredictable. With the [cache of recent versions](publishing-cpu.md) that read is a lookup |
| An entry that the client has cached | Send the whole query; follow the joins locally | Locally, with all misses in one fetch. So a page whose parts are all cached still sends nothing |
| A joined range of a cached map | Nodes; a page | A page from the server's join, since it cannot know which nodes the client lacks. The client's own join fetches nodes, so such a range is cached at its second read |

A join's range is one of suffixes, so bounds on the sort value and page tokens need no new message. An [intersection of different indexes](combined-queries.md) is another kind of
`MapQuery`; it inherits the dependent reads.

An edit stays at two round trips, its lookup and its commit. So does a publication, because `insert` reports a taken unique key at once.

## Results

`publishing` at 1x on 4 CPUs of a busy host, standalone, 100 clients, 4,000 articles, with and without the two calls in `render`, alternately:

| | Round trips a transaction | Render p50, ms | CPU µs a transaction, clients + server |
|---|---|---|---|
| Without | 2.02, 2.01, 2.01 | 0.30, 0.42, 0.38 | 306 + 194, 231 + 169, 264 + 176 |
| With | 1.28 in each | 0.26, 1.01 (with steal time), 0.33 | 291 + 196, 261 + 258, 217 + 158 |

The floor is 1.26. The gain in CPU time is within this host's noise, and far below our estimate from a prototype, which had saved 0.86 of 6.3 cores.
On a quiet machine the whole workload fell from 2.5 round trips at 61d0402b to 1.27.

The simulation adds a join to three in ten map transactions. It found a planted bug, a join read at the server's last TID, within 38 seeds.

## Mistakes

- The client first used one reference depth for all that it had to fetch. So it asked for references that only another join needed, in a second round trip.
- A lone joined range looked like an ordinary query to the server, so damage in it would have failed the lookup. Queries now say whether they are optional.
- Fetching every member with its entries makes a list of thousands arrive one bounded reply at a time. Only the first 256 do; the others are loaded in one stream.
