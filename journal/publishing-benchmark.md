# The publishing benchmark

## Problem

`bench catalog` reported that the example publisher held its rates, yet a publisher written the ordinary
way, with every word of a body indexed at publication, reached 15 to 36 commits a second. The old
workload had been shaped around the weakness: publications and edits indexed only titles, and only the
12 re-indexes a second touched many leaves. Its renders were checked for plausibility, so a list that
omitted an article passed. `publishing` replaces it, and is frozen with the figures below.

## How answers are checked

| Option | Why not, or why |
|---|---|
| Plausibility inside the transaction: order, section, that a match has the word | Cannot see an omission, which is what a lost index operation looks like |
| A live model, updated at each acknowledgment | A reader can see a commit before its writer hears of it, so every commit in flight is a blind spot. The model's inverted index would also take a million updates a second at 28x, under a lock, on the cores being measured |
| **Record, then replay** | Exact with TIDs, and off the measured path. Chosen |

An article is a function of its number, and an edit of a seed, so a write is 48 bytes. An answer is at
most 75: its snapshot, the body's hash and ten article numbers. They go into direct buffers, since 25
million small objects would lengthen the generator's collections, and so the measured latencies.

The checker stores, for each word, the sorted pairs (article, revision) at which an article gained or
lost it; the parity of a range says whether a revision has the word. A section is one more word. Giving
each commit and snapshot an interval, which a TID shrinks to a point, let the same code check PostgreSQL.

Renders are Zipf by age, so 13% ask for the newest article, which at 6x is a millisecond old. Another
client may not see it yet, and a page that is not found is cheap. So the age counts from the newest
article that the client can see, and the limit on visibility keeps a lagging client from gaining by it.

## PostgreSQL before this benchmark

A separate driver had measured PostgreSQL 18.6 on the same mix, sharing one 32-core virtual machine
and its disk. Its best setup became that of `peers/publishing`. Latencies are p99 in ms.

| Word index | Cores | Scale | Seconds | Render | Search | Edit | Publish | Re-index | Held | Cores used, server + driver |
|---|---|---|---|---|---|---|---|---|---|---|
| B-tree of hashes | 32 | 14 | 70 | 2.5 | 4.6 | 8.7 | 20 | 20 | yes | 16.3 + 6.8 |
| The same, 1.1 to 1.3 cores of steal time, two runs | 32 | 14 | 70 | 3.8, 4.0 | 6.6, 6.9 | 94, 454 | 421, 691 | 34, 42 | no | 18 + 7 |
| The same, two runs | 32 | 12 | 70 | 3.8, 3.4 | 6.6, 6.0 | 19, 1,574 | 211, 466 | 32, 189 | no | 16 + 6.7 |
| B-tree of hashes | 32 | 16 | 20 | 2.9 | 5.2 | 60 | 62 | 33 | no | 17.7 + 6.9 |
| | 20 | 1 | 25 | 1.3 | 1.8 | 4.0 | 9.4 | 12 | yes | 2.1 + 1.1 |
| | 20 | 9 | 80 | 2.4 | 4.0 | 8.0 | 16 | 19 | yes | 11.8 + 5.0 |
| | 20 | 10 | 90 | 3.9 | 6.9 | 19 | 320 | 29 | no | 13.3 + 5.3 |
| With a synchronous standby | 20 | 6 | 20 | 2.6 | 3.9 | 12 | 19 | 19 | yes | 11.3 + 4.2 |
| | 20 | 8 | 20 | 3.6 | 6.3 | 21 | 28 | 28 | no | 13.2 + 4.7 |
| B-tree of words | 20 | 10 | 20 | 3.4 | 6.0 | 11 | 27 | 26 | yes | 12.7 + 4.9 |
| GIN with `fastupdate` | 20 | 2 | 10 | 1.6 | 23 | 5.3 | 6.1 | 5.0 | no | 5.7 + 1.7 |
| GIN without | 20 | 2 | 20 | 4.1 | 6.4 | 17 | 17 | 16 | yes | 9.6 + 1.6 |
| | 20 | 3 | 8 | 10 | 17 | 1,797 | 771 | 299 | no | 12.8 + 1.7 |

So PostgreSQL scores 9 to 14, and its commits fail first, waiting for the WAL during checkpoints. At 14x it
writes 211 MB/s. Publications alone peak at 6,450 a second. GIN is far behind because an edit of one
word inserts all the article's words again. Huge pages, `COPY` and smaller pools together doubled the
score; `commit_delay` and direct WAL writes gained nothing.

Two things differ in `peers/publishing`. A re-index writes only the postings that change, as Tidemark's does,
and an edit finds its article by slug rather than by ID, also as Tidemark's does.

## Designs compared for the word index

Before map operations were built, prototypes applied this mix to 24 million entries, and a model replayed it
on 400 caches. The scores are estimates.

| Design | CPU µs a key | Stored bytes a key | Estimated score |
|---|---|---|---|
| B+tree, whole nodes | 1.6 to 2.0 | 3,200 | Bound by the disk |
| B+tree with patches, leaves cached by clients | 1.0 to 1.5 | 180 | 13 to 18 |
| The same, read by queries and never cached | 1.0 to 1.5 | 180 | 20; 24 with titles in the section index; 28 with one round trip a render |
| RocksDB, with the TID in the key | 2.6 to 3.6 | 46 to 49 | |
| Sorted runs | 0.20 to 0.28 | 27 | 21 |

Cached word leaves would hit 0.6% of the time, and their invalidations would cost 5 to 14 cores at 28x. Sorted
runs save under a tenth of the total CPU, and need a second format for copies, repair and backups. So the
word index is an uncached B+tree with patches.
