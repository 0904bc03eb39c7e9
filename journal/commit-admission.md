# Admitting commits by apply time, fairly

## Problem

Release 0.3 admitted commits by their bytes, in arrival order. A map operation is small but slow to apply, and a lease needs a barrier, which waits in the
log behind every earlier commit. Measured on 0.3, with three servers and their clients on six or seven shared cores, in one or two runs each:

| Load | Result |
|---|---|
| One client, 96 threads, 20,000 keys a commit | Other clients' cache hits waited up to 5.4 and 7.6 s, and their median edit 3.0 and 2.4 s |
| 16 threads, 10,000 keys | The median edit rose from 4 to 713 ms |
| 8 threads re-index cold articles | Both standbys stopped serving. The log's limit of 48 MiB was minutes of cold apply |
| 1.2, 3 and 6 times the peak for 30 s | Goodput fell to 32, 56 and 74% of the peak, and the edit p99 reached 11 s |

The job gained nothing from its backlog: one thread with 1,000 keys a commit saved 124,000 keys a second, and 96 threads 104,000.

## Design

[Architecture](../docs/architecture.md#flow-control-of-commits) has the rules. These are the reasons. Options without a figure were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| What is limited | Unreported work, converted to time by each member's measured speed. Only the entry that is being applied drains without a report | A rate: an estimate that is 30 times too low, as when cold work begins, runs on until the next correction. Lag alone: it rises only after the work is in the log |
| Who reports | Each member, after 1 ms of apply time or 10 ms, on its link to the primary | Barriers come every 50 ms to 1 s. Raft's replies carry an applied index, but only when there is something to acknowledge, which stops once the window is full |
| Whose backlog counts | The slowest serving member, unless it is three times slower than the majority | The majority's: under a saturating job the slower of two equal standbys then falls behind without bound, and loses its leases. The primary's own: validation warms its caches |
| A member that is behind | Not waited for, but commits are spaced by 1.25 times its apply time | Ignoring it: under a saturating job it never catches up |
| Distance | Each member's transit time is subtracted. It is sampled below 75% utilization, and shrinks above | A minimum over a sliding window, which creeps up by the window's own queue under steady load |
| How many queues | Two: one before the locks and one before the log | Only before the locks: validations of cold data would count as backlog, and run one at a time. Only before the log: a job's whole backlog holds locks and heap |
| Order | Start-time fair queueing by work | Finish tags, under which the most expensive commit always waits longest while it holds its locks |
| What is shed | Requests that waited 400 ms while 8 or more flows wait | Every request that waits that long: a job of 96 threads waits 15 s behind itself, and would fail where 0.3 ran it. A flow's share of the work: cold work is underweighted |
| Jobs that saturate the disks | The primary times the log too, and jobs get two thirds of the slower stage while others commit | A rate that follows latency, with a floor at half of the job's peak: the peak is known only from probes, which are the tail. Fewer bytes in flight: the disk stays saturated, and long round trips starve the job |
| Reservations of a contended object | Shed like other requests, by a clock that runs while the lock changes hands. A client's only reservation is exempt | No exemption: 12 sequential writers behind a round trip of 40 ms would be refused |
| Retries of `run` | Two for each call, within a budget for each client | The budget alone; see below |
| `commit()` after shedding | Throws, with a retry time | Retrying inside, which hides overload for `unavailableTimeout` and leaves a backlog in the clients |

A server whose barrier is late is not stalled while it applies entries *and* the primary takes its barriers, for up to a lease. Applying alone proves
nothing, because the replication port can work while the primary's client port is blocked.

Merge debt of sorted runs belongs in `ApplyProgress.busyNanos`: a member that adds the merge time that its commits cause is paced by it, with no change on the primary.

## A share that follows the log's latency

No fixed share is right. `bench batch` beside `vandel` at 1x, on 32 quiet cores with one disk for three servers; one period of 4 s each.
Without a job, the render p99 was 3.1 to 3.9 ms and the edit p99 8.4.

| Job | Share | Render p99 | Edit p50 | Edit p99 | Of the job's rate alone | The servers' writes, MB/s |
|---|---|---|---|---|---|---|
| `rewrite` | 67% | 5.1 | 12.5 | 80 | 77% | 930 |
| | 25% | 3.6 | 4.7 | 19 | 28% | 400 |
| `upload` | 67% | 4.7 | 19 | 48 | 41% | 890 |
| | 25% | 3.6 | 3.4 | 42 | 23% | 430 |
| `map` | 67% | 7.6 | 26 | 246 | 120% | 420 |
| | 25% | 5.6 | 6.0 | 57 | 83% | 190 |

At neither share did a job keep half of its rate while the pages kept their limits. The pages come first, so the share now falls by a quarter after each 100 ms in which
over 1% of the entries were late, and otherwise rises by 3%. On a disk with headroom it stays at two thirds. In the model of `ProposalQueueTest`, edits over 20 ms fell from over two thirds to under 2%.

Only the time in the log counts. Time behind a job's commit in apply does not: one such commit delays the edits behind it at any share, so the job would fall to the floor without restoring their p99. That was [later changed](job-latency.md#map) for applies of up to 30 ms.

## Wrong guesses

The first three were found by tests in virtual time (`ProposalQueueTest`, `CommitQueueTest`), and the others by `bench overload` and `bench batch`.

- **A member that has caught up to within 150 ms can pace again.** It brought its backlog along, and edits waited 71 ms. It now rejoins at 10 ms.
- **A flow below a 16th of the estimated time is light.** At the start of cold work the estimate is 80 times too low, so the job counted as light every
  64 ms, and the standbys' lag exceeded 1.5 s. A commit above 1 ms of work now passes only while no member is 50 ms late.
- **Each queue can time its own waits.** The first admits in bursts when the second drains, so its clock hardly ran, and nothing was shed. They share one clock,
  and a flow's part of the second queue shrinks with the number of flows there.

- **Overload queues at the servers.** In `vandel` the hot objects saturate first. Their reservations took all 128 of a client's slots, nothing was shed, and goodput fell to 74% of the peak,
  with 27 s to drain. Reservations now have slots of their own and are shed, and a second run at a somewhat lower load kept 97% (one run each, on four cores that the generator saturated).
- **A retry budget of a tenth of the commits suffices.** Re-indexes are a hundredth of them, so every shed one was retried for 30 s, and their p99 was 6 to 11 s on 32 cores.
- **A wrong estimate is corrected by the next report.** That held for the backlog, but not for pauses: [bug 280](bugs/bug-280-stall-stops-batch-commits.md).
- **Apply time is the only time.** Beside jobs that rewrite or upload objects, apply was 10 to 20% busy, and the disk saturated at 700 MB/s. The median edit took 29 ms on 32 cores.

- **Votes that wait for locks need no shedding, since the holder's commit rejects them.** That holds only for decoded votes. At 9x on 32 cores the waiters filled the spool's heap, so all new
  votes were encoded, and each had to be granted and decoded again just to conflict. Draining 12 s of load took 32 s, against 2 s at 6x. Such votes are now shed, and a congested spool refuses
  small requests instead of giving them files. The mechanism was read from profiles and the code. Afterwards, one run of `bench overload` on four cores that the generator saturated
  drained in 4.4 s (16 s before, after a longer overload), refused or saved each probe within 1.8 s (10.7 s), and kept 74% of a peak of 3,475 commits a second. The targets of 2 s, 1 s and 90% are not met there.

## Limits

- Apply is serial, so an edit waits for one commit of a job: at 20,000 keys, 32 ms on 32 quiet cores and about 150 ms on four busy ones. No admission rule changes that; parallel or sliced apply would.
- Spacing jobs does not end the saturation of a disk that three servers share: their stores write in the background. It lowered the edit p50 and p99 beside `rewrite` from 29 and 266 ms
  to 16 and 100, and beside `upload` from 29 and 90 to 23 and 84 (32 cores, one run each, with other changes in between).
- A job's commit holds its locks while it waits for its turn in the second queue, so an edit of the same object waits for it.
- One speed stands for all kinds of work. Warm edits beside a cold job are overestimated, which costs them nothing while they are light.
- Fewer than 8 overloading clients are not shed. Each has at most 128 requests at the primary, and the rest wait in the client until `unavailableTimeout`.
- A member that is up to three times slower than the majority lowers the peak commit rate to its own.

## Measurements

Three servers with `-Xmx1g` and their clients on four cores of a busy machine, so latencies are rough.

Re-indexing of 100,000 cold articles through the primary, with 45 MiB of page cache for each server, beside 20 edits and 50 searches a second through a standby. One run each, before jobs were spaced:

| Threads | Release | Servers serving | Re-indexes/s | Edits/s | Edit p50, p99, ms | Search p50, p99, ms |
|---|---|---|---|---|---|---|
| 8 | 0.3 | 3 | 8 | 2 | 3,758; 18,119 | 7; 1,317 |
| 8 | Now | 3 | 12 | 20 | 49; 621 | 3; 529 |
| 96 | 0.3 | 0 after 8 s | 9 | 2 | 398; 25,099 | 3,171; 9,999 |
| 96 | Now | 3 | 10 | 20 | 53; 927 | 3; 596 |

`bench batch` with `vandel` at 1x on 32 cores, one run each, with only the queue in front of the log. Edit p50 and p99 in ms:

| Job | 0.3 | With that queue |
|---|---|---|
| `map` | 1,850; 20,103 | 26; 328 |
| `rewrite` | 224; 1,166 | 29; 266 |
| `upload` | 26; 1,041 | 29; 90 |

The ordinary commit, in µs of CPU time of all three servers, in three alternated runs. "Now" includes the release's other changes, such as the new transport:

| Commit | 0.3 | Now |
|---|---|---|
| Two small objects, 64 threads | 100, 88, 94 | 117, 88, 106 |
| The same, one thread | 629, 641, 929 | 709, 521, 969 |
| The same with 100 keys, 16 threads | 970, 951, 993 | 1,079, 1,090, 988 |
| 48 objects of 1.5 KB, which are uploaded | 2,605, 2,518, 2,505 | 2,118, 2,623, 2,615 |
| 300 such objects, after a warm-up of only 600 commits | 7,544, 6,789, 6,756 | 7,944, 8,411, 9,044 |

So the medians are 4 to 13% higher, and 24% in the last row, on a machine whose load moved single runs by more than that. In a profile, the queues, the window and the spool had about 7% of the
Java samples for small objects, half of that in `FairQueue`, and under 2% with keys. Two earlier runs of the first row, before the new transport, gave 132 and 95 against 118 and 86.

[The figures of 0.4](earlier-figures.md#flow-control) are later.

