# Long runs of release 0.5: the stalls, the deltas and the overload

[The runs before](speed-0.5.md) left three questions. Why did commits stall for seconds, 460 s into `vandel` at 4x? Should the deltas in the log stay on? Why does the goodput decay on 32 cores, but not on six?

Three runs of 34ca6f08 with temporary switches answered them in part; the last two had the fix of bug 1400. They had [the same kind of machine](speed-0.5.md#method), and a mean steal time below 0.3 cores. A script read `/proc` each second for the dirty pages, the disk and the CPUs,
and every 2 or 5 s for each thread's CPU time, run-queue time and disk bytes. **The two long runs were ended before their check, and are no scores.**

## The stalls

One run at 4x, for 650 s. No transaction failed from 120 to 600 s, and the stall of four seconds did not recur. Each cell has the mean MB/s.

| Seconds of the load | Logs | New versions and deltas | Compaction and merges | Clients' caches | The disk | Periods of 5 s with an edit p99 above 20 ms |
|---|---|---|---|---|---|---|
| 60 to 150 | 105 | 65 | 7 | 24 | 216 | 0 of 18 |
| 150 to 240 | 108 | 69 | 9 | 19 | 219 | 0 |
| 240 to 330 | 108 | 69 | 35 | 26 | 254 | 3 |
| 330 to 420 | 111 | 69 | 57 | 23 | 274 | 3 |
| 420 to 510 | 112 | 69 | 83 | 48 | 318 | 6 |
| 510 to 600 | 113 | 71 | 62 | 21 | 320 | 6 |

The servers logged a log write above 100 ms at two moments. **At both, the kernel was writing back files that no server had written.** These machines keep dirty pages for 600 s.

| At | Edit; re-index p99, ms | Dirty pages | The disk | Cause |
|---|---|---|---|---|
| 597 s | 151; 1,512 | Fell from 3,416 to 11 MB | 2,428 MB in one second, at 19 ms a write instead of 0.1 | The benchmark's record, 600 s after its first write: [bug 1400](bugs/bug-1400-benchmark-record-stalls-commits.md), fixed |
| 484 s | 130; 246 | Fell by 94 MB | 370 MB/s, at 1.6 ms a write | Probably the build's many small files, written about 600 s before. The disk was also at its busiest: merges had begun, and the caches' checkpoints wrote 90 MB/s |

The second row probably explains the earlier stall too. That series had built two commits, which would put their write-back nearer to the start of the load. This is an inference, since that run has no samples.
A series now runs `sync` after its build. The old code's stall, at 590 to 600 s of its load, fits the first row.

What remains is [bug 1401](bugs/bug-1401-merges-saturate-a-shared-disk.md): slow periods about every 35 s, which become more frequent with the writes.

| Suspect | Measured |
|---|---|
| The merges' CPU time, which was our guess | 0.14 cores for three servers, at 484 s |
| Garbage collection | No allocation stall, and no safepoint above 19 ms |
| Checkpoints | 10 to 12 MB/s throughout |
| The scrubber, from 555 s | It reads 15 to 23 MB/s, with 0.2 cores. The median period did not change |

Two other switches took turns every 10 s in that run. Neither changed the median period's render p99, of 2.6 ms: without the limit on waiting callers it was 2.5, and with all collectors' threads at nice 10, 2.6.

## Deltas in the log stay on

Earlier pairs ran one after the other, and disagreed. This run, at 5x, switched `WriteDeltas.selectWrites` every 65 s. The p99s are the medians of each block's last eight periods, in ms; the other columns cover its last 40 s.

| Seconds | Deltas | Render | Edit | Logs, MB/s | The disk, MB/s | Cores: clients' loops; apply | Threads in run queues, of the loops and carriers |
|---|---|---|---|---|---|---|---|
| 60 to 125 | Off | 10.7 | 27 | 232 | 384 | 5.1; 1.5 | 15.9 |
| 125 to 190 | On | 7.1 | 19 | 143 | 299 | 4.4; 1.0 | 12.6 |
| 190 to 255 | Off | 6.2 | 28 | 238 | 440 | 4.1; 1.5 | 12.1 |
| 255 to 320 | On | 4.6 | 17 | 142 | 340 | 3.1; 1.0 | 8.3 |
| 320 to 385 | Off | 5.0 | 23 | 240 | 495 | 3.5; 1.4 | 9.9 |
| 385 to 450 | On | 5.3 | 22 | 148 | 394 | 3.8; 1.0 | 10.2 |

- **Turning them off gains nothing.** Each block without deltas is about as slow as the mean of its neighbours, or slower. The log then takes 4.4 KB more for each transaction, and apply 0.45 cores more, because each store encodes its own deltas.
  At 4x that would take the disk writes above 16 KB, and make bug 1401 worse.
- **The render p99 fell from 20 ms in the first minute to 5 in the fifth, whatever the switch.** The cause is unknown. It follows the time that threads wait for a CPU. All earlier comparisons measured the first two minutes, and each side in another run.
- A block of 65 s replaces only most of the chains, and both sides have the store's deltas. So this does not clear loads of chains, and [bug 1263](bugs/bug-1263-renders-are-slower-at-5x.md) stays open.

**A wrong guess:** chains arrive uncompressed, so the clients' loops might spend their time on compressing them for the cache. In a flight recording on three CPUs, converting records took 5 of those loops' 176 samples, and 13 of 263 with release 0.4.

## Overload fills the clients' heap

```sh
bin/tidemark bench overload --objects 300000 --size-factor 1 --cache-directory /dev/shm --warm-up 8 --period 4 --duration 60 --score 4 --phases all
```

This run was checked, and had no violation. It kept 62% of the peak of 8,691 commits a second, and drained in 10.8 s. Its longest commit took 984 ms.

| Seconds of the overload | Commits a second | The clients' collector, cores | The clients' heap after sampled collections, of 15,480 MiB |
|---|---|---|---|
| 0 to 10 | 10,727; 8,454 | 0.7, until the sixth second | 9,485 |
| 10 to 20 | 6,961; 5,081 | 4.5 | 12,852 |
| 20 to 56 | 3,059 to 5,122 | 5.6 to 6.2 | 11,261 to 12,867 |

The collector's log has 41 lines on degenerated or full collections. No re-index succeeded after the first 10 s, and no server logged a warning. So on this machine the goodput falls as **the one heap of all 400 clients fills.**
On three CPUs it does not: there nearly all of the 50,000 transactions waited before their snapshot, and the heap's largest classes held 0.24 GB.

What fills it was not recorded. One candidate is that `TransactionRunner.lastAttempt` keeps a failed attempt's writes, in both forms, while its retry waits. That was not changed, since no run could have confirmed a gain before the release.
