# The CPU time of typed reads and edits

## Problem

At db585327, `publishing` took 2.6 cores for each multiple of its load, two thirds of them in the clients. The budget is 0.9. In millicores for each multiple:

| Layer | Measured | Budget | Floor |
|---|---|---|---|
| Index keys | 134 | 25 | 10 |
| Codecs and the decoded cache | 201 | 70 | 25 |
| Session and cache | 444 | 140 | 40 |
| The server's queries and object reads | 132 | 75 | 32 |
| The clients' collector | 285 | 45, with the server's | 20 |

A search had split the texts of its ten results, until index definitions became [stored data](declared-indexes.md). [Joins](joins.md) removed the second request.

## Changes

Profiles are async-profiler's, at 1x on 4 CPUs of a busy host, over 12 s. Code runs there with cold caches, and up to twice as slowly as in a loop.
Totals vary by a fifth between runs, so each gain is that of the changed calls.

| Change | Gain by itself |
|---|---|
| **Only the changed parts of a text are split** (`TextDifference`). The rest is searched for the changed words | Below |
| **Letters fold by a table,** if their result does not depend on their neighbours | Splitting two Cyrillic texts of 350 words: 360 to 457 µs before, 125 to 204 after |
| **The example's indexes are uncached** | With 100 clients, 289 + 197, 314 + 194 and 314 + 206 µs a transaction (clients + server), against 376 + 187, 334 + 158 and 369 + 186 with cached ones. Those need 1.08 round trips, because their popular leaves hit. The uncached runs had 1.42, with needless preloads of members, and now have 1.28 |
| **What an uncached index brings bypasses the disk cache.** Its next query brings it again | Installs and evictions, 11 millicores, left the profile |
| **A version enters the decoded cache at its second decoding** (`RepeatFilter`). A transaction keeps its last 16, since an edit reads its object three times | Not separated here. An earlier patch measured 30 millicores of insertions, and the collector fell from 80 to 40 |
| **A server keeps the versions that fetches repeat** (`RecentVersions`), and reads a short reference list from the first LZ4 literals | A render's object reads: 19 µs before, 7 after, with 10 MB of cache. Without the check of the current TID, the simulation fails |
| Sixteen times as many built versions of patched leaves | With a 1 GiB heap, rebuilding took 35 millicores. The gain was not measured; a large heap already had the most slots |
| No streams in a vote or in `listIncluded`, and a collection's definitions found by their TID | A vote's preparation without compression: 28 to 12 µs. `listIncluded`: 10 to 7 |

Together the clients allocate 56 MB/s for each multiple. The figures by transaction type had added up to 330.

### Edits of a text

Computing the changed entries, in a loop, in µs; three alternated rounds. Texts have 350 Zipf words, and an edit replaces one to five.

| Text | Splitting both | Difference |
|---|---|---|
| ASCII | 64 to 68 | 9 to 13 |
| With typographic apostrophes | 56 to 63 | 13 to 18 |
| Cyrillic | 125 to 204 | 50 to 80 |
| 50,000 words | 7,300 to 7,900 | 370 to 410 |
| Wholly replaced | 62 to 70 | 65 to 81 |

The earlier patch still split the old text, to count each word's occurrences, and reached 30 from 55. Our first version scanned the unchanged text with a rolling hash and a
bit filter. We expected 4 µs, and the profile showed 27: each word's end is a mispredicted branch. `String.indexOf` on a folded copy takes 12 there. Words outside ASCII can fold
to any key, so those are still split.

### Later changes

Loops are the best of many rounds, in three alternated runs on a busy host. Profiles are in µs for each transaction, one run each.

| Change | Gain by itself |
|---|---|
| Texts of 128 to 16,384 characters are encoded by the JDK, in one piece | Writing 2,300 characters: 2.0 to 2.6 µs before, 1.6 to 2.0 after. 6,000: 5.4 to 6.1 and 4.3 to 5.0; reading those, 3.7 to 4.0 and 2.5 to 3.5 |
| Invalidations are decoded without a visitor or a `ByteBuffer` | We expected half. The loop gained under a tenth of its 14 ns for each OID, since each length depends on the one before. The profile of applying them fell from 12.3 to 10.5 |
| Event loops read the change tail without excluding each other or apply | Not measurable as CPU time. It removes a monitor whose descheduled holder stalled every reply |

Not built: a stack probe of one large frame. It would save 1.5% of the clients' time, but would rely on how HotSpot's compilers check the stack.

## What limited the score at 8x

[Scheduling](cpu-scheduling.md) was the next step.

On a quiet machine with 32 cores, 8a5c509a held 8x in steps of 13 s, and missed 10x. At 10x a transaction took 340 + 216 µs; 61d0402b had taken about 490 + 560 at 3x.
That is 2.4 cores for each multiple, **far from the budget**. Of the clients' 13.9 cores, yielding while polling took 2.2, socket calls 2.2, event loops 1.2, and the kernel's scheduler
about 4, partly within those. The largest Java costs were the generator's texts (0.3), decoding strings (0.17), the decoded cache (0.14), the stack probe (0.13) and LZ4 (0.11).
The server's tree searches took about 0.45.

On the busy host the typed layer still takes about 33 µs of a render and 120 of an edit, or 265 millicores in all against a budget of 95. The largest parts, decoding the article and the text difference, are about a quarter of each.

Not built:

- A CBOR reader and writer of our own. We estimate 3% of the clients' time.
- A server cache of pages. Once its leaf is built, a page costs a descent and a copy, and a cached one would have to check the leaf's version by the same descent.
- Fewer probes of a cached map whose leaves never hit, from one miss in 16 to one in 128. It saved 80 millicores in an earlier patch, but a settled map would warm eight times more slowly.

## Earlier findings

At ded1b2f, over half of all time at 8x moved messages and woke threads; the checker took under 0.1 cores, and invalidations 0.5. Callers that spin, block or park gave the same
latencies with 12 spinning, and collapsed with 28. Shenandoah first touched most of the generator's heap just after the warm-up, which cost 8 cores in the kernel and raised the render p99
from 3.2 to 12 ms.
