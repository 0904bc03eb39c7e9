# The spool and one pool of heap for commits

## Problem

In 0.3 a vote met up to seven admission checks, with three cost formulas. Votes held memory while they waited for locks, and reservations held locks while
their votes waited for memory. Each cycle between the two got its own rule: permits in four lanes, three size classes, votes that yield after 1 s,
reservations that expire at their grant or lock whole maps. Bugs [156](bugs/bug-156-granted-reservations.md), [220](bugs/bug-220-unrelated-upload-ends-reservation.md) and [221](bugs/bug-221-reserved-votes-deadlock-on-admission.md)
remained, and the pools of small commits and a standby's copy of a vote were outside every budget.

## Design

One rule removes the cycles: no request holds pooled heap while it waits for a lock or a client. [Architecture](../docs/architecture.md#flow-control-of-commits)
has the argument against deadlock.

| Question | Chosen | Rejected |
|---|---|---|
| Locks before heap, or heap before locks | Heap first, but it is returned if the locks are taken. A vote must be decoded to name its locks, which needs heap | A lock list from the client, which the primary would have to verify against the vote anyway |
| What a reservation does when the heap is full | Its locks go to a file | Waiting for heap: with attempts of 15 s, 14 of 30 jobs failed ([bug 156](bugs/bug-156-granted-reservations.md)) |
| The form of large lock sets | Sorted IDs, and the written keys and checked ranges of each map. They lock exactly the same as the indexed form | IDs alone, which cannot be compared with ranges, so that 0.3 locked whole maps or their hulls |
| When they are packed | On the thread that decodes the request | When the request first waits: it would then need a second form in the lock table, and a file write in the middle of a grant |
| The heap of an encoded request | A scan of its bytes, by the ordinary decoder with a reader that skips arrays | The client's claim, which must be checked by decoding. A bound from the size, five times too high for large objects |
| How files are read | Mapped after their last write, so a file needs no descriptor | Mapped writes, which turn a full disk into a signal |
| Standbys | Spool a request, and forward it from there | Relaying chunks, which ties the link to the slowest client, and an upload to one primary |
| A full spool | Refuses. Waiters get half of the files, and one client half of what is free | Evicting the newest waiter for an upload: the upload's first chunk does not say whether it holds locks |
| A large request that waits for heap | Others pass it within what it will leave | Size classes; plain FIFO, in which small commits wait for it |
| The bound on a small commit's nodes | All bounds share one grant, since commits are applied one at a time | Their sum: 77 MB for each commit of 300 keys |

A waiting or two-phase vote that is encoded is decoded again when it resumes. A comparison with packed locks in a file can fault a page on the commit thread;
the pages were written moments before, and this was not seen.

The pool is 52% of the heap, and the shares add up to 88% (99% in 0.3), not to the 75% that was the aim. Commits that 0.3 documents, such as 209,000 counters or
operations of a seventh with leaves of a fifth of the heap, need half of it. Ordinary load uses a few megabytes of the pool.

## Wrong guesses

- **Every encoded request can have packed locks.** Under overload the spool's heap fills, so small votes were encoded too, and each new vote was compared with
  hundreds of packed ones. That took about 60% of the commit thread in a profile of `bench overload`, and 54% beside a re-indexing job. Now sets of up to 512 KiB are indexed,
  in a part of the spool that messages cannot take, and at most 64 of them are packed when that is full.
- **A full spool disk can say `DISK_FULL`.** The simulation failed a client although a majority had room. A member now answers `UNAVAILABLE`, and advises its clients to move.
- **The spool can keep half of `storage.min_free_space` free.** A server below a large minimum then refused every large commit. It keeps 64 MiB.

## Measurements

The largest commits that three servers with `-Xmx256m` and G1 admit and save, found by shrinking a refused one:

| Commit | 0.3, by its documented limits | Now |
|---|---|---|
| Objects of 4 KiB | 35.7 MiB | 41.9 MiB |
| Objects of 525 KB | 36.5 MiB | 42.6 MiB |
| Objects of 8 bytes | About 350,000 | 573,410 |
| One object | 36.5 MiB | 36.5 MiB |
| New counters | 209,000 | 210,616 |
| New keys of 12 bytes | About 670,000 | 1,100,000 were not refused |

With `-Xmx2g` they saved 256 MiB in a million objects, in 8.4 s.

For 25 s, six clients then repeated one of these each, some in two phases, beside three jobs that reserved 400,000 keys, four readers of an object of 30 MiB and an editor (one run, all
on four cores of a busy machine). No server exited, and a full collection left at most 81 MiB. Each client saved at least one commit, and the longest edit took 0.84 s. The primary changed during the run, which
failed one two-phase commit as not saved. `ConcurrentLargeCommitsTest` is a smaller form of this load, and failed likewise in one of nine runs on shared CPUs.
I had blamed an election after a long collection, but that run's longest pause was 230 ms. The primary had handed over because it applied entries too slowly, and `finish()`
reports an attempt that a change of primary interrupts, since it may not change its commit ID. The test calls `finishWithRetry()`, and retries nothing itself.

Half of the simulation's seeds now have heaps of 256 KiB or 2 MiB, in which votes go through files. They check the pool's peak, and that pool and spool end empty.

