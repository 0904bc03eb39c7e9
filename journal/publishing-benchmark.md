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

## 4bc15b7

`experiments/publishing-baseline` runs the same generator and checker on 4bc15b7, with maps kept by hand in the
manner of its example. It started from 5,000 articles, because it stored only 250 a second (on a loaded machine). One run, standalone,
8 s a step, on 32 quiet cores, with the default collector; p99 in ms:

| Scale | Render | Search | Edit | Publish | Re-index | Cores, clients + server |
|---|---|---|---|---|---|---|
| 0.1 | 7.5 | 9.5 | 15 | 51 | 47 | 1.9 + 0.9 |
| 0.25 | 11 | 12 | 19 | 74 | 75 | 3.0 + 1.4 |
| 0.5 | 20 | 20 | 31 | 278 | 182 | 4.9 + 1.8 |

No step held. A timeout ended this run before its final check; a smaller one passed it.

## Where the time goes with map operations

Single runs from 40,000 articles, in steps of 11 or 16 s, on 32 cores. They locate bottlenecks, and are no score.

| Generator, server | Servers | Scale | Render | Edit | Publish | Cores, clients + servers | Steal |
|---|---|---|---|---|---|---|---|
| G1, G1, both with huge pages | 1 | 4 | 20 | 31 | 29 | 6.5 + 5.1 | 0.0 |
| | 1 | 6 | 11 | 25 | 26 | 8.8 + 5.8 | 0.0 |
| | 1 | 8 | 28 | 72 | 69 | 12.5 + 6.5 | 0.1 |
| ZGC, ZGC | 1 | **4** | **1.5** | **6.0** | **6.9** | 6.7 + 5.1 | 0.0 |
| | 1 | 6 | 4,098 | 9,798 | 5,382 | 7.9 + 5.0 | 0.0 |
| ZGC with a fixed heap, ZGC | 1 | 6 | 4.3 | 3,437 | 698 | 11.4 + 5.8 | 0.3 |
| | 3 | 3 | 10 | 781 | 756 | 7.3 + 8.0 | 2.0 |

- **Pauses come first.** G1 keeps up at 8x, but misses the render limit at every scale. The node cache's new entries
  live for seconds, so young collections copy them. Generational Shenandoah on both sides, with heaps that could
  grow, fell behind so far that its run timed out; the cause was not found.
- **A growing heap** probably stalled the generator under ZGC: everything queued while most cores were idle, and
  with a fixed heap the renders recovered.
- **Then the apply thread.** Under ZGC, which gets no huge pages here, it takes 85% of a core at 6x: 120 µs a commit,
  or 3.3 µs a key against 1.8 alone. Finding leaves is 29% of that, the store 22% and updating leaves 18%. The commit
  thread is at 36%, and each event loop at 55%. The guess that one thread would last until 13x came from
  a benchmark that has the CPU's caches to itself.
- **Edits fail worst,** probably because the busiest article takes 0.4 to 0.6% of them, one at a time: once a commit takes
  30 ms, its queue grows without bound.
- **The decoded cache** had 64 MiB for each client, which 400 clients would fill in about three minutes at 6x
  (an estimate). It now defaults to a quarter of the client's cache.

With the launcher's final options and 100,000 articles, [two runs of three held 5x](figures-0.4.md#publishing-in-release-02) at ece31f8,
with an edit p99 of 12 ms. 6x was not tried with those options. The other run's render p99 of 7.4 ms at 3x is unexplained.

The next step is to take the search for leaves off the apply thread, or to partition apply by key range.
