# Validating keys

## Problem

The first validation of map operations was correct in the simulation, but had no tests of its own, and did all its work
on the commit thread. The `publishing` target needs 1.2 million keys a second there.

## What a second reading found

It was read against M0 to M3 and compared with a plain model of sets of keys (`RecentKeysTest`, `RangeLocksTest`).
Neither found a missed conflict between honest clients.

| Finding | Change |
|---|---|
| A put after a cursor named no checksum, so a faulty cache could lose an update in a scan with `putAll` | A transaction keeps the checksums of the first 262,144 entries that it scans in each map |
| Range locks were a second stage after key locks. A reservation of a range would deadlock with a writer that holds its key and waits for the range | One table grants both at once |
| Comparing ranges with a write always walked the ranges: a million checks against each recent commit | It walks the shorter list. Servers now refuse checks that overlap or descend |
| The limit on changed leaves was for each map, and ignored the heap | One limit for the commit, by the heap |
| Every vote that had read a key went to a load thread and back, under its locks | See below |

[Bug 21](bugs/bug-21-scans-escape-cache-check.md) added scans beyond that bound, intersections, and keys that a scan found absent.

## Read checksums without locks

The first plan was to compare them on the commit thread when the nodes are in memory. That is a tree search for each key
on the one serial thread. But no lock is needed: if the entry matches at any TID from the snapshot on, and the vote then
passes, nobody wrote the key in between. So the event loop compares, and only a mismatch or a node on disk takes the old path.

## Cost

CPU time in ns on one thread (`experiments/key-validation`): votes of 250 keys, or of two plain objects, 16 in flight.
Each range covers nine rounds in three alternated runs, on a machine with a load average of 35, so they rank the designs
and no more. The store's index and the proposal are not included.

| | Receiving thread, before | after | Commit thread, before | after |
|---|---|---|---|---|
| A key | 44-64 | 65-125 | 286-384 | 132-231 |
| A plain vote | 167-532 | 259-599 | 265-507 | 248-351 |

Three changes were made together, and not measured apart. The vote is expanded and decoded once instead of three times,
on the receiving thread, and not at all on a standby. A lock that one request names allocates nothing and is not looked
up again before the grant. The table no longer shrinks after each release.

At 170 ns, 1.2 million keys take a fifth of a core. What remains is four hash table operations for each key: lock,
compare, record, unlock. Merging the lock table with the newest generation would halve them; it was not tried, because
apply is ten times as expensive.

## Votes that have queued for seconds

A job with 96 threads has 96 votes waiting, so each snapshot is older than nearly all generations, and each key was looked up
in 32 hash tables that are not in the CPU's cache. Beside the `map` job of [`bench batch`](flow-control-measurements.md) that was 68% of
the commit thread's samples. Each generation now has a Bloom filter with one hash function and about 16 bits a key.

| CPU time in µs to compare and record one vote; three alternated runs, busy host | Before | After |
|---|---|---|
| 20,000 keys, 96 commits old | 42,300, 43,400, 42,700 | 5,100, 4,400, 5,000 |
| 250 keys, 3 commits old | 12.9, 10.0, 10.7 | 9.8, 9.5, 8.7 |
| 6 keys, 3 commits old | 0.19, 0.20, 0.26 | 0.29, 0.23, 0.22 |

Two other designs were only estimated. One table of the last TID for each hash adds a cache miss to every recorded key.
Scanning the recorded key IDs against a filter of the vote needs 8 more bytes a key, and a second code path.

### Off the commit thread

Those 5 ms were for 32 generations. A commit of 20,000 keys fills one by itself, so there were 60, and beside the `map` job on 32 quiet cores the commit thread had 24 stalls a second,
of 10 ms in the median. That was as long as the commit's apply. Only the newest generation still changes, and the vote holds its locks. So a write of over 2,048 keys is now compared with
the newest on the commit thread, and with the others on a load thread. [Bug 672](bugs/bug-672-queued-votes-lose-key-memory.md) was found in the same profile.

| CPU time in µs; three alternated runs, very busy host | Before | After |
|---|---|---|
| Four bits of one word for each key in the filters, to compare one vote. **Not taken** | 13,200, 13,100, 13,500 | 15,200, 14,400, 9,000 |
| An exponential instead of a binary search, to intersect two sets of 20,000 packed locks | 553, 415, 394 | 282, 309, 264 |

I had blamed the filters' false positives. The time is in the 1.2 million probes themselves.
