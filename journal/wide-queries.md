# Wide prefixes and counts under a filter

## Problem

Three queries of `QueryBenchmark` took far longer than their results: a prefix of 3,846 words, `countByKey` under a filter, and the distinct keys of sorted runs. `updateAll` took a round trip
for each new key of an uncached unique index: 3,274 requests for 3,000 members. Stored formats could not change.

## Decision

| Query | Options | Choice |
|---|---|---|
| A wide prefix | Scan another index in sort order, and test its members; keep the best suffixes in one pass | One pass (`UnionScan`). No other index need have every member, since null keys have no entries. The pass needs one cursor instead of one for each word, and its 21st best suffix soon excludes every old run by its stored range of suffixes |
| Its long pages | Scan; merge | Merge above 512 entries. By our estimate a scan inserts each entry of a page about ln(words) times |
| Counts under a filter | Seek each match under each key; compute the keys from the members | The members, up to 16,384 and 16 MiB, if every key is counted. Beyond that, and if one is damaged, the index |
| Distinct keys | One entry of each key; the counters | The counters, where they exist. A skip in sorted runs seeks in every run, about 35 µs for each key |
| Unique keys of `updateAll` | Check them after the writes; write after one lookup | Write afterwards. A later check would bypass the checksum of a read key (M2). A function that takes the snapshot keeps single writes, since it may choose a key from the earlier results |

## Results

Medians in ms on 3 shared CPUs of a very busy host. The changes affect different queries, so each row shows one alone. The last two columns alternate old and new.

| Query | 30,000, old; new | 1,000,000, old; new | Again, old | Again, new |
|---|---|---|---|---|
| Prefix of 3,846 words, newest page | 23; 0.50 | 53; 0.67 | 456, 95, 185 | 0.40, 2.2, 0.84 |
| Prefix of 148 words | 0.81; 0.24 | 3.1; 0.42 | | |
| Sections of a word's 90 or 3,000 members | 2.5; 0.93 | 115; 23 | 341, 181, 167 | 18, 37, 43 |
| Distinct tags, counted | 1.4; 0.16 | 8.7; 0.13 | 12, 12, 12 | 0.08, 0.11, 0.14 |

The tags of those members take 0.55 and 18 ms. They had taken a request for each key: 1,511 in `CombinedQueryTest`, and now one.

## What remains

| Query | 30,000; 1,000,000 | Why |
|---|---|---|
| The wide prefix before a random date | 3.1; 8.8 | An old run has most words |
| The wide prefix and a section | 26; 56 | It still merges. A new scan for each skip of the other term would cost about 9 ms each; it was not built |
| Three words | 0.24; 2.2 | Fewer than 20 match, so every entry of the rarest is sought. Seeks are two thirds of the profile. Omitting the most frequent word until the others agree could save a third of them; it was not built |

## A wrong guess

`loadVersionPrefix` bounds what a client keeps, not what it receives. The first version asked for 256 members of 60 KB with a limit of 1 MiB, and two counts received 30 MB. Batches now start with one member, and grow by the sizes seen.
