# Page tokens, unions and intersections

## Problem

A trial newsroom with 30,000 articles could not serve page 2 from a second web server, because an entry could not leave its JVM. "This section in March" loaded the whole section.
Three words, or a section and an author, were filtered by hand: 20 and 1.8 ms, and the second had grown sixfold from 3,000 articles. A prefix search repeated members and sorted them by word.

## Decision

An entry's key is an index key and a *suffix*: the sort value and the OID. Each of these queries is an intersection of unions of suffixes, so there is one new query, `MapQuery.Selection` (M12).
A term lists prefixes or names a range of them, in any map. `FirstEntries` skips from key to key, for `listDistinctKeys` and for `withAnyKey` on a unique index.

| Question | Options | Choice |
|---|---|---|
| Own writes | Decide each written suffix on the client with lookups, as `IntersectionOverlay` does; evaluate wholly on the client; send the operations with the query | Send them. Lookups cost round trips, and cannot decide a prefix: after the removal of `tide` from a member, only the server knows whether it has `tiger`. The client needs no second evaluator |
| When a cursor takes them | At each entry, as other cursors do; when it opens | When it opens. A loop that updates each result would otherwise fetch a page for each |
| Cached indexes | Local evaluation; always the server | The server. Cold, a local intersection takes a round trip for each skip, and it needs the checks for a faulty cache. `withBothKeys` keeps its older path, which has both |
| A prefix with very many keys | Refuse above a limit; unbounded work; split | Split. A refusal would depend on the data, and appear only in production. One rule covers too many keys, too many listed keys, and too many operations of one member: halve a term, and merge the parts |
| Indexes with different sort values | Scan one and probe the other; refuse | Refuse, with the remedy. A probe needs the other's sort value, and its time follows the scanned index |
| `startingWith` on a multi-valued index | A new method; change it | Change it, with an upgrade step. Nobody wants a member twice, and `listDistinctKeys` now serves completion. `withPrefix` keeps key order, where the later components are the order |
| What a token holds | A snapshot and a position; a position | A position. A snapshot would expire |
| What it is bound to | Nothing; the whole query; all but the bounds | All but the bounds. `sortValueAtMost(now)` differs for each page, and a position means the same under any bounds. A 32-bit hash tells a foreign token, and a separate checksum a damaged one |
| Signing tokens | A key in each web server; none | None. The query's conditions still apply, so a forged position only skips results |

## Results

`QueryBenchmark`; a later table is [among the figures of 0.4](earlier-figures.md#queries). Medians in ms on 4 CPUs of a busy host, at 30,000 and 1,000,000 articles:

| Change | Before | After |
|---|---|---|
| A page that must split also has the matches of its first 1,024 keys. Listing the keys twice had been 56% of the server's time. One-letter prefix, 3,846 words | 29 and 90, in 7 requests | 21 and 67, in 4 |
| `countByKey` under a filter makes one pass if a member has one key. Sections of a word with 90 and 3,000 members | 2.4 and 154, in 21 requests | 2.5 and 120 to 148, in 1 and 7 |

The second gained round trips but little time: either way each match is sought under each of the 20 sections. The one-letter prefix cost about 17 µs for each word, and we
thought that only an index of prefixes would remove that. [That was wrong](wide-queries.md).

`withAllKeys` of two words takes as long as `withBothKeys` (0.115 and 0.104 ms; 0.62 and 0.59), so the older `Intersection` remains only for cached maps and the byte-level API's contract about later writes.

The old and the new `objects` module, alternately, on one thread with a warm cache:

| | Old | New |
|---|---|---|
| A render with a join, CPU µs | 9.0, 10.7, 9.8 | 9.8, 9.6, 9.3 |
| A search for two words, CPU µs | 28, 26, 34 | 32, 32, 31 |

## Limits of a reply

- A reply stopped adding members once its query had read 2,048 nodes, which a union reaches easily. A required query now bounds only itself. Our first test of round trips missed this: its unions were too small.
- A selection's page may read 2,048 leaves instead of 256. By our estimate, 20 results of one section in 20 and a rare author take 400.
