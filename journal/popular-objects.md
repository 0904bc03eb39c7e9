# Popular objects: reports, rankings, pushes and preloads

## Problem

With a round trip of 250 µs, a `vandel` render's p99 was 11 to 13 ms at any load, because that render made 17 dependent misses. Over half of
the misses were of objects that the whole fleet reads: the hot node (0.53 a render), other invalidated objects (0.39) and inner nodes (1.11).
One client reads a typical parent of leaves every 40 minutes, and it changes every three, so no client can learn its value
([fewer-misses.md](fewer-misses.md)). A server sees it read every 20 seconds.

A prototype had one ranking a server, no decay, and a preload that ran until it was done. On 2 million objects at 1.5x:

| Prototype | Misses: mean; p99 | Round trips a second |
|---|---|---|
| None | 3.7; 17 | 27,000 |
| Push alone (top 10% of a cache) | 2.9; 15 | 23,000 |
| Compressed cache alone | 3.7; 17 | 26,900 |
| Prediction after one occurrence, alone | 3.9; 18 | 28,600 |
| Push, compression, preload and retention (65%) | 1.9; 11 | 17,800 |
| All | 1.6; 9 | 16,100 |

The product also had to follow shifts, serve clients that read different things, ignore scans, and bound every rate and table.

## Decisions

**A push is an I7 reply.** It leaves just before its batch, with the batch's previous TID as `V`. The batch's last TID would be wrong: the
feed may omit a later version of the same batch. Pushes use the bulk lane, so they never hold up an invalidation, and may be overtaken. The
simulation delays 30% of them further. In 600 runs, 1,762 pushes were overtaken without a violation; `SimulationTest` plants a client that
ignores `V`, and finds it. A preload is an ordinary load, and needs no new rule.

**The first connection that sends a commit reads its popular versions** from the store, and the others share the bytes. The prototype's hook
in the apply thread would have put work on the serial path, and sees only patches of map nodes. Nothing is pre-encoded beyond the envelope,
because the rest of a version is three numbers.

**Counting starts at the second client.** A direct-mapped table holds each object's last reader. Scans and private working sets never get
further, so with nothing shared a round has nothing to do. An object whose reads come from under a quarter of the expected clients is not ranked.

**Slow decay, and a test for change.** An inner node needs minutes of counts, so the half-life is three minutes. A new hot object passes
such a node within a second anyway. An old one would stay for half an hour, so a cumulative sum of its missing reads cuts its count to a
quarter, round after round. A short half-life would have lost the inner nodes, which are most of the gain.

**Groups of clients.** Options, of which only the last was built:

| Option | Why not |
|---|---|
| A setting that names a client's group | The default would be wrong for every mixed fleet |
| One ranking, and each client declines what it never reads | It never reads 93% of the inner node versions that it should take |
| Label each object with its readers' group, and subscribe by label | A uniform fleet fragments, and objects wander between subscriptions |
| Test a new client against each group's distribution | Two sets that start together fit a mixed ranking equally well |
| Edges from a reader to the previous reader of each rarely read object; label propagation for modularity; one ranking a cluster | Chosen |

It divided 400 clients with two working sets into 200 and 200 within 40 rounds, and kept a uniform fleet in one group.

**Tiers and cursors.** A ranking has 64 tiers of reads per byte. A client takes the best tiers that fit its cache, that it reads, and that
change at most 64 times for each of its reads. Within a tier, objects are sorted by when they were last due, so one cursor a tier says what a
client lacks, and the server keeps no list for any client.

**Retention is a value, not a set.** An exact set would cost 400 clients 400 MB of heap, and could fill a cache after a shift. Three bits in the
frequency sketch count down unless the server repeats the OID, and add to the record's value in the existing threshold.

**The cache chooses the form.** It keeps plain records until it is three quarters full, so a large cache keeps its zero-copy hits. Then only
much-read objects are plain, and a kept record is converted at the log's tail. Audits use the plain checksum. The files' format is unchanged.

**Successors come from the reports.** Reports show hits, so an article that is followed by a cached root no longer looks as if the next miss
followed it. That makes one occurrence enough, and the withheld test predictions unnecessary. The table measures how often such first guesses
hold, and requires two occurrences below 30%.

## Measurements

One server, 1 million objects, 400 clients with caches of 14 MiB in memory, 0.4x, four cores of a busy host, one run each. The caches are half
the default's, so the misses are higher than above. Counts repeat within 2%; CPU time varied by 15%, and latencies were useless.

| | Misses: mean; p99 | Hot; inner; leaf; article | Round trips a second | Pushed, MB/s | CPU µs a transaction: clients + server |
|---|---|---|---|---|---|
| Before, with its prediction | 5.1; 22 | 0.67; 1.73; 1.51; 1.20 | 9,100 | | 537 to 694 + 372 to 386 |
| Compression alone, no prediction | 5.9; 26 | 0.67; 1.68; 1.84; 1.72 | 10,200 | | 635 + 367 |
| Push alone, no prediction | 5.2; 25 | 0; 1.61; 1.82; 1.75 | 9,200 | 21 | 592 + 320 |
| Prediction alone | 5.2; 23 | 0.67; 1.73; 1.82; 1.00 | 9,200 | | 641 + 373 |
| Push, preload and retention, the earlier prediction, 32 tiers | 3.0; 15 | 0; 0.40; 1.25; 1.36 | 6,200 | 19 | 946 + 454, still preloading |
| All, 32 tiers, 42% of a cache | 2.4; 12 | 0; 0.41; 1.25; 0.75 (after 3 minutes) | 5,400 | 18 | 666 + 339 |
| **All, 64 tiers, 60%** | **2.2; 11** | 0; 0.19; 1.17; 0.87 (after 2 minutes) | 5,100 | 22 | 632 + 343 |

Once the caches are warm, the fleet preloads 400 objects a second. What remains are leaves and articles that the fleet seldom reads.

| Variant | Before | After | CPU µs before; after |
|---|---|---|---|
| Read skew 0.8 | 11.6; 48 | 5.4; 24 | 1,104; 1,113 |
| Read skew 1.4 | 1.6; 8 | 0.4; 4 | 859; 839 |
| Two working sets | not measured | 2.4; 12 | |
| 400 working sets, and the hot node | 1.5; 6 | 0.8; 6 | 746 and 840; 1,007, still preloading |
| A shift every 10 s | 7.2; 30 | 4.8; 22 | 1,078; 1,144, and 1,386 to 1,667 during the first fill |

On 32 quiet cores, with three servers, 1 million objects and a round trip of 250 µs at 1x, three steps had a render p50 of 0.9 to 1.0 ms and a
p99 of 5.7 to 6.0 ms. Before, with 500,000 objects, they were 2.2 and 11.3 ms.

In `bench slow-client` (one server, 1.5x, 20,000 commits), the slow clients heard every commit in order and cost 0.01 MiB each.

Four clients filled disk caches of 4 GiB and evicted 1,200 records a second at 0.9x, with skew 0.4. The checker found no violation in 19 million loads.

`publishing` gains nothing and pays nothing, because its objects come with queries of uncached maps and are not reported. At 0.5x with 20,000
articles, two alternated pairs took 1,165 and 1,051 µs of CPU time a transaction without reports, and 1,132 and 1,096 with them.

## What it costs

**A whole fleet that starts at once preloads for a minute or two.** A server allows 52,000 objects a second, for an estimated 0.3 of its cores and 0.5
of its clients'. On saturated cores that raised the latency for as long, so [the rate now follows the CPU load](cache-cpu.md). One new client is limited only by its own 8,000 a second.

A pushed version takes about 6 µs to install, mostly memory misses, and saves a miss once in ten. With 400 caches in one process, the profile
is flat: installs and eviction 13% of the clients' time, invalidations 8% (66 ns each, of which 25 are the filter's memory miss), lookups 3%.

## Wrong guesses

- **Rate limits alone would be enough.** With a shift every 10 s, the fleet preloaded 48,000 objects a second for ever, to save 3,300 round trips.
  A client now gets one fill, and then earns a preload for ten reads, and the fleet's rate fell to 1,300 a second.
- **Clients beyond eight groups could go without.** Neighbouring working sets formed dozens of clusters, and 88% of the hot node's misses
  remained. The small clusters now share one group, which ranks only what is widely read.
- **Half a doubling a tier was fine enough.** The marginal tier had a third of the budget, and was taken whole or not at all.
- **Stored sizes could budget a plain cache.** The retained objects then filled it twice over, and were preloaded again and again.
- **The admission threshold could decide the form by itself.** It swings with each pass over the log, so records were expanded and
  compressed again, for 4% of the clients' time. Expansion now also needs seven reads.
- **Eviction marked a cache as churning.** Compression delays the first eviction, so every cache wrote itself out at its first checkpoint.

## Not built

- Sharing rankings between servers. Each would learn three times as fast, and a server with one client could push.
- Deltas in pushes, which save bandwidth but no round trip.
- Objects above 32 KiB compressed, which would exceed a frame.
