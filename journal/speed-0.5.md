# The speed of release 0.5, before and after

c92ded15 ("old") is the last commit before the speed work. 8a3fbeca ("new") has [deltas in the log](log-deltas.md), [paced merges and smaller deltas](paced-merges.md),
[reservations for plain retries](plain-retries.md) and [overload control](overload-control.md). It predates the later tries against the slower renders.
[Later runs](long-runs-0.5.md) do not support this entry's guesses that the merges caused the stall, and the deltas in the log the slower renders.

| `vandel`, three servers | Old | New | Least | Target | Result |
|---|---|---|---|---|---|
| Five minutes at 4x | Both shorter runs missed: edit p99 47 and 33 ms | One run held. One missed: render p99 5.1 ms | 4x in three runs | 6x | **Missed** |
| Twelve minutes: the longest commit gap; the longest edit | 457 ms; 4.5 s, at 3x with steal time | 265 ms; 4.1 s, at 4x | No stall above 250 ms | Every limit in each minute | **Missed** |
| Disk writes, KB a transaction | 21 | 8.4 and 8.5; 11.0 after seven minutes | 16 | 7 | The least holds |
| Re-index p99 at 4x with plain retries and 334,000 objects, ms | 10,019 | 7,897, on 88b9fa4c | 250, and no failure | 100 | **Missed** |

The disk no longer limits the first seven minutes of 4x. The renders do: they became slower with the deltas in the log.

## Method

Each series had a new virtual machine with 32 AMD EPYC cores, 128 GiB and one disk, which ran the three servers and the 400 clients, and nothing else. Its host had other tenants.
Both commits were built with `bin/build`, 96 GiB of memory were touched once, and the commits then took turns, with default settings, on newly populated data.
The checker found no violation in any completed run. A run with over one core of steal time is listed, and does not count.

Latencies are in ms, as p50 / p99, and **bold** exceeds a limit. CPU is the microseconds for each transaction, of the clients plus the servers. KB is the servers' disk writes for each transaction.
The visibility p99 was 28 to 31 ms unless stated.

## Five and twelve minutes at 4x

```sh
bin/tidemark bench --scale 4,4 --keep-going --warm-up 120 --duration 300   # run 1
bin/tidemark bench --scale 4 --warm-up 120 --duration 300                  # run 3
bin/tidemark bench --scale 4 --warm-up 100 --duration 120                  # run 2, and run 4 with 82 s
```

There was time for only two pairs, and the old code's runs are shorter. Steal time was at most 0.05 cores.

| Run | Commit | Seconds of the load | Render | Edit | Publish | Re-index | Hot node | Failed | Longest commit gap | KB | CPU | Cores |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | New | 120 to 420 | 0.40 / **5.1** | 3.3 / 13 | 7.6 / 41 | 34 / 95 | 3.3 / 14 | 0 | 23 | 8.4 | 628 + 501 | 11.0 + 8.7 |
| | | 420 to 720 | 0.43 / **6.8** | 3.8 / **159** | 9.1 / 327 | 38 / **1,535** | 3.8 / 1,182 | **778** | 265 | 11.0 | 628 + 532 | 11.0 + 9.3 |
| 2 | Old | 100 to 220 | 0.38 / 3.4 | 3.4 / **47** | 6.9 / 67 | 25 / **350** | 3.7 / 290 | 0 | 59 | 21.1 | 577 + 480 | 10.1 + 8.4 |
| 3 | New | 120 to 420 | 0.40 / 4.6 | 3.2 / 12 | 7.3 / 34 | 33 / 88 | 3.2 / 13 | 0 | 43 | 8.5 | 619 + 506 | 10.8 + 8.8 |
| 4 | Old | 100 to 182 | 0.39 / 4.5 | 3.7 / **33** | 7.3 / 52 | 25 / 130 | 4.0 / 140 | 0 | 47 | 20.9 | 585 + 476 | 10.2 + 8.3 |

The command prints the p99 of each 5 s. These are their median and maximum in each minute of run 1, beside the old code's twelve minutes at 3x on another host, which do not count.

| Minute | New, 4x: render | Edit | Re-index | Old, 3x: render | Edit | Re-index | Its steal time |
|---|---|---|---|---|---|---|---|
| 1, warm-up | 7.3; 1,301 | 13; 1,149 | 94; 5,882 | 361; 3,111 | 487; 3,443 | 4,400; 11,180 | 10.0 |
| 2, warm-up | 5.6; 6.4 | 12; 14 | 82; 109 | 2.9; 41 | 12; 85 | 59; 318 | 1.9 |
| 3 | 5.5; 8.7 | 12; 25 | 88; 118 | 2.9; 26 | 15; 53 | 60; 249 | 1.4 |
| 4 | 4.8; 6.1 | 11; 15 | 90; 165 | 5.1; 22 | 23; 71 | 99; 442 | 4.1 |
| 5 | 4.8; 6.5 | 12; 17 | 83; 105 | 9.5; 26 | 30; 107 | 154; 481 | 4.7 |
| 6 | 4.7; 5.8 | 12; 45 | 85; 239 | 2.4; 27 | 27; 87 | 100; 472 | 3.6 |
| 7 | 4.7; 6.5 | 11; 16 | 82; 119 | 2.6; 14 | 16; 92 | 62; 367 | 1.5 |
| 8 | 5.4; 30 | 23; 1,694 | 115; 4,690 | 3.0; 4.7 | 12; 148 | 62; 447 | 1.0 |
| 9 | 6.8; 8.9 | 15; 47 | 106; 149 | 3.0; 8.0 | 19; 168 | 92; 1,793 | 1.2 |
| 10 | 7.2; 14 | 17; 87 | 115; 1,801 | 2.7; 51 | 46; 3,136 | 158; 5,677 | 1.1 |
| 11 | 5.8; 7.2 | 15; 52 | 103; 750 | 11; 40 | 62; 986 | 1,510; 4,227 | 5.8 |
| 12 | 5.8; 7.6 | 14; 19 | 107; 197 | 2.1; 2.8 | 8.9; 83 | 45; 488 | 0.0 |

**The new code stalled once, about 460 s into the load.** The servers logged log writes of 111 to 290 ms for four seconds, and 778 transactions (0.02%) failed in that step. Merges begin at 450 s, so they
are the likely cause. The writes were not traced by thread. Nothing comparable happened at 600 s. The run's disk use levelled off at 61 GiB, with 12 of caches and 4 of the record, which is above the workload's 60 GB.

**The old code probably stalls at its first merges.** Its worst edits came about 600 s into the load, with log writes of up to 386 ms, while renders had a p99 of 6 to 12 ms. That was not traced either.

## The old code at 3x has no score

Its one complete run (`--scale 3,3 --keep-going --warm-up 120 --duration 300`, on a database that an earlier command had populated) had too much steal time. A second was ended in its warm-up, at 13 cores of it.

| Seconds of the load | Steal time | Render | Edit | Re-index | Failed | Longest commit gap | KB | CPU |
|---|---|---|---|---|---|---|---|---|
| 120 to 420 | 2.9 | 0.48 / 12 | 4.1 / 49 | 25 / 234 | 0 | 63 | 21.4 | 608 + 528 |
| 420 to 720 | 2.0 | 0.44 / 10 | 4.5 / 223 | 26 / 2,624 | 8,881 | 457 | 25.6 | 591 + 555 |

## Steps, and each change by itself

Each group shared a host, and each row is one step. 88b9fa4c has the deltas in the log and the paced merges. bd9f2bba adds only the deltas in the log to ecb90e44.
The other changes were not timed singly on this machine; their entries have counts from smaller runs.

```sh
bin/tidemark bench --scale 4,5,6 --keep-going --warm-up 80 --duration 35   # first group
bin/tidemark bench --scale 4,5 --keep-going --warm-up 70 --duration 25     # second; the third only at 5x
```

| Group | Commit | Scale | Render | Edit | Re-index | Failed | KB | CPU | Round trips | Steal time |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | Old | 4 | 0.37 / 2.7 | 2.9 / 17 | 21 / 78 | 0 | 19.4 | 551 + 472 | 2.88 | 0.0 |
| | | 5 | 0.38 / 4.4 | 4.4 / **76** | 27 / **643** | 0 | 20.8 | 557 + 408 | 2.75 | 0.0 |
| | | 6 | 0.56 / **9.2** | 8.0 / **62** | 47 / **1,363** | 3 | 21.2 | 540 + 357 | 2.70 | 0.0 |
| | 88b9fa4c | 4 | 0.40 / 3.7 | 2.9 / 8.9 | 30 / 79 | 0 | 8.1 | 603 + 491 | 2.94 | 0.0 |
| | | 5 | 0.52 / **8.1** | 4.4 / 16 | 42 / 135 | 0 | 8.0 | 581 + 444 | 2.85 | 0.1 |
| | | 6 | 1.17 / **40** | 13 / **70** | 169 / **3,144** | **443** | 7.8 | 536 + 385 | 2.81 | 0.1 |
| 2 | ecb90e44 | 4 | 0.36 / 2.5 | 2.9 / **43** | 20 / 204 | 0 | 18.6 | 529 + 462 | 2.87 | 0.0 |
| | | 5 | 0.37 / 3.7 | 3.4 / **55** | 25 / **397** | 0 | 20.1 | 541 + 416 | 2.76 | 0.0 |
| | bd9f2bba | 4 | 0.41 / 4.6 | 3.1 / 11 | 31 / 88 | 0 | 7.9 | 626 + 507 | 3.03 | 0.0 |
| | | 5 | 0.47 / **7.2** | 4.2 / **22** | 39 / 153 | 0 | 8.2 | 582 + 439 | 2.93 | 0.0 |
| 3 | A draft: deltas from 512 bytes, encoding off the event loops, loads that copy once | 5 | 0.72 / **12** | 5.4 / **21** | 42 / 117 | 0 | 7.1 | 581 + 439 | 3.02 | 0.2 |
| | With merges of chains that are read twice | 5 | 1.8 / 43 | 13 / 61 | 98 / 1,443 | 12 | 7.5 | 559 + 400 | 2.98 | 4.1 |
| | With compressed replies | 5 | 2.1 / 51 | 16 / 73 | 135 / 2,136 | 11 | 7.1 | 562 + 416 | 2.99 | 3.7 |
| | With chains of 2 to 6 deltas | 5 | 2.7 / 85 | 25 / 116 | 257 / 3,451 | 358 | 7.5 | 581 + 404 | 3.03 | 4.5 |

The last three rows do not count; the last had a visibility p99 of 34 ms.

## Plain retries

```sh
experiments/plain-retries/run CHECKOUT --objects 334000 --scale 4 --warm-up 25 --duration 30   # group 2: 35 and 20; group 3: 40 and 20
```

| Group | Commit | Render | Edit | Re-index | Its attempts, mean | Failed | Cores | Steal time |
|---|---|---|---|---|---|---|---|---|
| 1 | Old, with a visibility p99 of **54** | 48 / **933** | 96 / **869** | 6,390 / **10,019** | 38 | **4,773** | 19.5 + 7.9 | 0.0 |
| | 88b9fa4c | 0.94 / **16** | 5.7 / **48** | 450 / **7,897** | 4.1 | 4 | 11.3 + 9.7 | 0.1 |
| 2 | ecb90e44 | 0.64 / **9.7** | 4.3 / **100** | 61 / **1,197** | 2.9 | 1 | 11.8 + 9.1 | 0.4 |
| | bd9f2bba | 0.77 / **9.0** | 4.1 / **35** | 191 / **2,339** | 3.1 | 0 | 11.1 + 10.0 | 0.0 |
| | bd9f2bba with `run` instead | 0.78 / **9.4** | 4.0 / **46** | 434 / **2,716** | 2.1 | **48** | 10.5 + 10.0 | 0.0 |
| 3 | A draft with fewer deltas for reserved votes and more overtakes; does not count | 9.2 / 842 | 42 / 1,877 | 5,612 / 10,297 | 7.2 | 3,679 | 11.2 + 7.3 | 5.5 |

## Later runs, of 5830aade

One run each, all checked. Only the first counts.

| Run | Steal time | Result |
|---|---|---|
| `bench publishing --server-count 1 --scale 8 --warm-up 24 --duration 300` | 0.1 | Held, with no failure. The p99 of renders, searches, edits, publishes and re-indexes was 2.3, 3.2, 9.4, 9.8 and 9.9. The old code was not run |
| Five minutes of `vandel` at 4x | 9.4 | Render p99 1,544; 96,935 failed; 7.6 KB |
| Plain retries, as in group 1 | 2.9 | Re-index p99 10,101; 3,047 failed; **17.4 attempts**. That may be a regression of 4f6e53b8, which bounds the wait for a reservation |
| `bench overload --objects 300000 --size-factor 1 --warm-up 8 --period 4 --duration 60 --score 4 --phases all`, with caches in `/dev/shm` | 6.8 | 50% of the peak, and 17.8 s to drain. The old code, with 1.0 of steal time: 51% and 12.7 s. So no gain is shown at this size |

## The slower renders

`bin/tidemark bench --scale 5 --warm-up 60 --duration 25`, one run each, all checked. Each pair shared a host. "Deltas" are those in the log, [except for large reserved votes](plain-retries.md#shortening-the-hold).

| Code | Loops of a server | Render | Edit | Re-index | KB | Round trips | Cores of the clients' loops | Steal time |
|---|---|---|---|---|---|---|---|---|
| Deltas | 3 | 0.64 / **11.6** | 5.3 / **22** | 38 / 128 | 10.8 | 3.05 | 4.9 | 0.14 |
| No deltas | 3 | 0.46 / **6.1** | 4.1 / 15 | 28 / 83 | 15.2 | 3.03 | 3.4 | 0.04 |
| Deltas | 6 | 0.61 / **10.9** | 5.4 / **23** | 37 / 121 | 10.8 | 3.03 | 4.5 | 0.21 |
| No deltas | 6 | 0.81 / **22.7** | 9.2 / **53** | 53 / **318** | 15.1 | 3.04 | 5.4 | 0.58 |
| c92ded15 | 3 | 0.47 / **7.9** | 4.4 / **30** | 29 / 188 | 18.5 | 3.04 | 3.2 | 0.46 |
| a84e61f2, with deltas | 6 | 0.84 / **17.9** | 7.3 / **38** | 47 / **250** | 11.0 | 3.04 | 5.3 | 0.50 |

- **The regression remains** ([bug 1263](bugs/bug-1263-renders-are-slower-at-5x.md)). Two of these pairs show it, as did the earlier one. In the other, the run without deltas had more steal time, and was the slower.
- **Round trips are equal again,** so they are not its cause.
- **Nor are the servers' loops alone.** Chains took about an eighth of their samples in a small run, and the busiest of three was 72 to 78% busy. Six lowered that to 52 to 56%, for about a core more, and left the
  renders as they were. They are kept, since the [re-indexes with 334,000 objects](plain-retries.md#shortening-the-hold) were faster with them.
- **The render p99 follows the CPU time of the clients' loops,** which read the replies of parked callers. All callers park once [over 20 wait](cpu-scheduling.md#the-limit-on-waiting-callers), so a slightly
  slower load or host may tip 400 clients in one JVM into that mode. This is a correlation; the limit was not varied.
- The deltas now save about 4 KB a transaction instead of 12, because the store has smaller deltas of its own and reserved votes are whole. No five-minute run has compared 4x with and without them since.

## What stands in the way

| Obstacle | The measurement that shows it |
|---|---|
| Renders are slower with deltas in the log. The mechanism is not known | In group 2 of the steps, that commit alone raised the render p99 from 2.5 to 4.6 ms at 4x, and from 3.7 to 7.2 at 5x. The clients' CPU time rose by 8 to 18%, the servers' by 6 to 10%, and round trips by 6% |
| The period of the merges | From the eighth minute, disk writes are 11.0 KB instead of 8.4, and the median period's render p99 is 5.4 to 7.2 ms instead of 4.7. A five-minute run ends before it |
| Re-indexes that overlap wait for each other's reservations | With 334,000 objects a [shorter hold](plain-retries.md#shortening-the-hold) gave a p99 of 162 and 187 ms on a quiet host, and 10 s with 2.9 cores of steal time |
| A cold JVM | Every run at 4x began with 5 s in which the render p99 was above 600 ms |

## What went wrong in measuring

Steal time spoiled four series in whole or in part. We then began each with 8 s of synthetic load, and gave up the machine if that showed steal time. The probe predicts little:
one machine passed it and had 4 cores of steal time six minutes later, and another showed 1.5 cores directly before a run that had none.
