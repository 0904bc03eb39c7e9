# Reservations

## Problem

A re-index writes about 300 leaves while other transactions write 7,000 a second, so with plain retry
it usually loses. A reservation locks its objects before the next snapshot. That makes other writers
wait, and the `catalog` workload adds a worst case: every publication appends to the last leaf of the
date index.

The first real run (400 clients, 0.5x, three servers, a machine shared with other load) showed both
sides. Every re-index took at most 2 attempts. But publications queued for the date leaf, and edits,
which never write that leaf, had a p99 of 3.7 s against the renders' 0.26 s. A queued reservation held
its position on all its objects, so one contended leaf stalled hundreds of others.

## Method

Real latencies were not comparable: the load average was 45 to 150, and a later run had a render median
of 150 ms. The policies were therefore compared in virtual time, with the real `LockTable` and
`Reservations` and modelled clients (`experiments/reservation-model`, 20 s per run, at commit e458a03).
The model has unlimited CPU and no leaf splits. Its latencies rank policies; they do not measure the
product.

## Options

p99 in ms. Ranges cover three seeds; single figures are one seed.

| Load | Policy | Edit | Publish | Re-index | Most re-index attempts |
|---|---|---|---|---|---|
| 1x, one date leaf | Backoff only | 4.0-4.1 | 14-16 | 125-168 | 7-9 |
| | Single queue | 4.1-4.2 | 17-23 | 68-100 | 2 |
| | **Bounded overtaking** | 4.2 | 12-13 | 71-91 | 2 |
| 2x, one date leaf | Backoff only | 4.1 | 109-165 | 451-539 | 20-28 |
| | Single queue | 5.7-11 | 59-103 | 88-128 | 2 |
| | **Bounded overtaking** | 4.6-4.8 | 27-30 | 82-162 | 2 |
| 3x, one date leaf (saturated) | Backoff only | 4.1 | 1,295 | 1,390 | 34 |
| | Single queue | 8,166 | 6,323 | 6,679 | 2 |
| | **Bounded overtaking** | 14 | 3,014 | 447 | 2 |
| | Admission table, FIFO | 7.1 | 2,961 | 2,995 | 2 |
| | Admission table with overtaking | 7.7 | 3,020 | 369 | 2 |
| 3x, 16 date leaves | Backoff only | 4.1-4.2 | 9 | 1,389-1,652 | 47-52 |
| | Single queue | 18-33 | 56-113 | 121-161 | 2 |
| | **Bounded overtaking** | 7.2-8.7 | 24-25 | 127-137 | 2 |
| 5x, 16 date leaves | Single queue | 9,188 | 7,899 | 6,898 | 2 |
| | **Bounded overtaking** | 17 | 33 | 236 | 2 |
| | Admission table, FIFO | 18 | 2,582 | 2,685 | 2 |
| | Admission table with overtaking | 17 | 33 | 307 | 2 |

- **Single queue:** reservations wait in the lock table, like votes.
- **Bounded overtaking:** a reservation waits outside the table while another overlaps it. After four
  later ones have passed it, it enters regardless, so it cannot starve.
- **Admission table:** a second lock table orders reservations among themselves, so that no waiting
  reservation ever delays a plain vote.

## Choice

Bounded overtaking. It needs 2 attempts at every load, while backoff exceeds the limit of 5 at 1x, and
costs the edits' p99 0.2 ms at 1x and about 4 ms at 3x. The admission table helps edits only when a
leaf is saturated anyway, and was no better elsewhere.

Wrong guess: that overtaking alone would protect edits at saturation. Before waiting votes stopped
delaying later writers, edits still had a p99 of 1.1 s at 3x (60 s run). Both changes are needed.

Reservations lower one object's throughput, because its lock then spans a round trip and the body. A
single appended leaf saturates between 280 and 410 publications a second in the model, sooner than with
backoff. The remedy belongs to the application: prefix the key with one of several shards. A run at 10x
with 64 date leaves did not finish within a minute of real time, so nothing is known there.

A queue of reservations whose clients are gone would cost one timeout each. It is refused after two
expiries.

## On real servers

`bench catalog`, with three servers and 400 clients on one 8-core virtual machine;
[figures-0.1.md](figures-0.1.md#catalog) has the final comparison. The model was right about
attempts: reservations held re-indexes to 2 or 3, where backoff needed up to 62. It was too hopeful
about the date leaf. Once the cores are saturated, a reservation holds that leaf for about 9 ms, so it
takes about 115 publications a second, and 1x offers 138. The same load at 0.5x gave publications a p99
of 0.1 s on one machine and 7.7 s on a slower one.

Two remedies were tried, with 10,000 articles and 15 s at each scale, one run each on a fast and a slow
machine. Publish p99 in ms, at 0.5x and 0.7x:

| Policy | Fast | Slow | Conflicts, fast, 0.7x |
|---|---|---|---|
| **Reserve after one conflict, from 8 objects** | 29, 115 | 4,272, 856 | 9.8% |
| The same, and prefetch the reserved objects in one round trip | 66, 114 | | 10.3% |
| Below 64 objects reserve after two conflicts; prefetch | | 282, 4,743 | |
| Below 64 objects reserve after three conflicts; prefetch | 83, 134 | 6,042, 7,811 | 17.4% |
| Backoff only | 48, 330 | 3,408, 2,544 | 17.6% |

The guess was that a publication's first conflict shows only a stale watermark, so that it should retry
without a reservation. The extra attempts cost the CPU that the holder lacks. Neither change was kept.
A profile of the clients showed no single hot spot in the typed layer: decoding took 4% and the decoded
cache 4%. The clients' collector paused for 16 to 80 ms every one to three seconds, which sets the p99.

## Shortening the hold

On 32 cores the date leaf did not take the 414 publications a second of 3x. Unpinned, a publication held
it for 9.9 ms (median): 0.9 for the grant, 2.5 for the body, 1.0 to send the vote and 3.7 to log it. Most
of that was waiting for a CPU. With all the changes below the hold is 1.7 ms. The second and third were
switched on and off every 300 ms within one run.

| Change | Gain by itself |
|---|---|
| A queue for each object. Each hand-over had sorted and re-examined all waiters, so a long queue slowed itself | A hand-over with 100, 1,000 and 5,000 waiters: 29-36, 256-341 and 1,747-2,905 µs → 4 to 13 µs for each (three alternated runs) |
| The reserved attempt prefetches what the previous one read | A publication's body 0.46 → 0.36 ms; its p99 at 2x 27 → 22 ms. Nothing for a re-index, which loads in batches |
| A transaction keeps the tree nodes that it decoded, which a full shared cache often declined | A re-index's body 7.4 → 6.2 ms; publish p99 at 3x 54 → 40 ms |
| Pinned threads, as for the score | The rest; not measured by itself |

The prefetch is the one that showed nothing above, where saturated cores hid it.

## Long batches

A reservation held 4,096 objects for 500 ms. A batch of 20,000 objects failed after 30 s, and a transaction of 700 ms
stalled an editor for 10 s and lost anyway. Grants are now renewed, for up to 20 s: waiting transactions give up after 30.

| Question | Chosen, and why |
|---|---|
| How keys are named | As a map write without values, so the vote's parser and locks serve unchanged |
| Checked objects | Shared. Every write to an indexed collection checks its definitions, so one exclusive reservation would stop them all |
| Keys that differ in each attempt | After a reserved attempt conflicts in a map, the next reserves the whole map. The union of all attempts' keys would never catch up with a queue |
| The memory of keys | A grant pins it, up to a tenth of the heap. Trusting the reservation instead would not cover keys that contain a new OID |
| ZODB | The conflict of a vote reserves its objects in the agent, and lists those that changed before the grant. Merging only the first conflict's objects would lose to the editors that its end released |

Two faults appeared on the way. A vote that had waited for another object since before the reservation had the lower
ticket, and passed the holder; the holder's vote now precedes every waiter. And a batch of a million objects needed three
attempts. The likely cause is that a server reads no renewal while it decodes the holder's own vote; with 2 µs more for
each lock it needed two.

One run each, on a loaded machine, with editors of random members of the batch:

| Batch | Attempts | Longest edit |
|---|---|---|
| 20,000 small objects, one server | 2 | not recorded |
| 20,000 objects of 12 KB, three servers | 2 | 3.8 s |
| 1 million objects | 2 | 6.2 s |
| 1 million keys | 2 | 3.1 s |

A client sends at most 128 requests that wait for locks. If that many of its threads wait for one batch, its other
commits wait too.

## One contended object

The holder of a grant first loaded the object, while every other writer waited. A conflict and a grant now bring the
bytes. The client's own server reads them as it sends the reply. Had the primary read them, other commits would nearly
always have overtaken them on the way, and the client would have had to prove that none touched the object (I7).

That leaves two round trips for a client of the primary (grant and vote; replication), and three through a standby.

At 3 ms that allows 111 to 167 updates a second before the log's sync and the CPU time. The rate has not been measured on a
quiet machine, nor against the version without the bytes. On a machine with more runnable threads than cores,
`tidemark bench contention --round-trip 3ms` gave 48 a second, with 0.06 cache misses for each update.

A quiet machine with 32 cores later gave 92.8 a second, in one run: 10.8 ms each, of which about 8 are round trips. The rest is a sync and some twenty hand-offs
between threads. The target of 100 needs one round trip less through a standby. Two ways were considered and not built:

- A client whose reservations keep waiting moves to the primary. That needs the primary's address, and attracts all contended writers there.
- Of three voters, a follower knows that an entry is committed once it and the leader have it durably. With a grant that is sent at the holder's proposal,
  every hand-over would average two round trips. But the follower would decide commits outside the library, beside the rejoin rule and membership changes.

The second was [built later](hot-node.md).

With `--round-trip 40ms`, where only round trips count, 12 clients take 2.9 for each update, and 3 clients 3.5. With so
few the queue runs empty, and the next writer needs a round trip to ask for a free lock. A vote that turns into a
reservation when it conflicts would save that, and was not built.

## Re-indexes that overlap

On 32 cores, `vandel` with 500,000 objects collapsed at 5x, with a re-index p99 of 3 to 6 s. Reservations that share one
object are serial, and by calculation the most popular index node is in about 45% of the re-indexes (30% with 2 million objects).

A standalone server and 20 clients on four cores of a busy host (30,000 objects, 0.3x, one run) gave these medians for the
last 35 reserved attempts, some from the warm-up, with 346 locks: 0.15 ms to begin and start the prefetch, 4.7 ms for the body, and 13.6 ms to commit.
So the commit is three quarters of the hold, and fewer reloads could save at most a quarter. With a hold of 18 ms, that one
node limits 2 million objects to 1 / (0.3 × 18 ms) = 185 re-indexes a second, or 15x. All the other overlaps lower that.

`experiments/reindex-model` runs the real queues in virtual time, with unlimited CPU and no shedding. A mean re-index holds
its reservation for about 19 ms there: the body's parameter is 10 ms, and the log's 5. p99 in ms, over three seeds of 20 s:

| Objects, load | Policy | Edit | Publish | Re-index |
|---|---|---|---|---|
| 500,000, 5x | Admit the oldest after 4 overtakes | 21-23 | 91-126 | 287-400 |
| | After 32 | 20-21 | 86-97 | 275-391 |
| | After 4, and up to 64 locks go first | 22-24 | 71-77 | 346-456 |
| | **After an eighth of its lock count, 4 to 32** | 20-21 | 86-97 | 276-391 |
| 500,000, 6x | After 4 | 30-31 | 524-828 | 762-1,204 |
| | After 32 | 26 | 150-237 | 481-650 |
| | Never, which can starve | 26 | 142-229 | 518-635 |
| | After 4, and up to 64 locks go first | 31 | 217-388 | 1,137-1,835 |
| | **An eighth** | 26 | 145-209 | 504-653 |
| | After 4, with a body of 5 ms | 15-17 | 59-68 | 161-226 |
| | After 4, with a log time of 2.5 ms | 18-19 | 92-135 | 248-457 |
| 2 million, 5x | After 4; an eighth | 6.4; 6.4 | 44-46; 44-46 | 131-142; 131-140 |
| 2 million, 10x | After 4 | 16-17 | 1,125-1,987 | 1,851-2,895 |
| | **An eighth** | 14-15 | 325-400 | 667-1,398 |
| 2 million, 12x | After 4 | 18-20 | 5,146-5,941 | 6,062-6,651 |
| | **An eighth** | 18-19 | 3,055-3,280 | 3,986-4,585 |

With a backlog, the oldest waiter has nearly always been overtaken four times. It then enters the lock table, and blocks
300 objects while it waits, so the throughput falls when it is needed most. A [patch](../experiments/reindex-model/README.md) lets the limit grow with the lock count, which
leaves reservations of fewer than 40 locks as they were. The cost is that a large reservation may wait for 32 small ones instead of 4.

**It is not in the product.** On 32 cores with 2 million objects, one run each, the re-index p99 at 4x was 65 ms with it and 59 without, and at 5x 327 and 93. CPU time and the disk
fail before the reservations do. The gain is measured only in the model, and only near saturation. It does not bring 10x within the re-index limit: with this hold,
2 million objects saturate near 10x under either policy. The hold matters more than the order, since 5 ms less gains more than any policy.
The next step is a profile of the commit of 300 objects. Skipping the first vote, and letting small votes pass a waiting reservation, were not tried.
