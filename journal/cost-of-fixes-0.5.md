# What the bug fixes of release 0.5 cost

Release 0.4 (0a9530cc) against ff98c44d, 64 commits later. This measures the fixes together, not singly. `vandel` was
[repeated on a quiet host](#vandel-again-on-a-quiet-host) with c92ded15, the last commit before [the speed work](speed-0.5.md).

The host withheld up to 18 of the 32 cores (steal time) in half of the first series' load periods, and more often from 0.4. Its medians
therefore compare the host's conditions more than the commits, and **no lower median below is evidence of a speed-up**.

| Workload | Result |
|---|---|
| `publishing`, standalone | No cost is visible in the three runs without steal time, of which only one is of 0.4 |
| `vandel`, three servers | On the quiet host, no cost is visible in CPU time, disk writes or median latency. One run of c92ded15 stalled, for an unknown reason |
| Full backup | The median rate is 6% lower, and outside 0.4's range. The runs of ff98c44d lie on both sides of that range |
| Restore | The median rate is 31% lower, and just outside 0.4's range. The runs of one commit differ by up to 2.9 times, so the cost is undetermined |

## Method

One virtual machine with 32 AMD EPYC cores and 128 GiB ran the clients and the servers, and nothing else. Its host had other
tenants. Each commit was built with `bin/build`. Six runs alternated, 0.4 first, without a warm-up round. Each ran these commands
once, on new data, with `--format json` and a `--cache-directory` in `/dev/shm`:

```sh
bin/tidemark bench --server-count 3 --objects 100000 --clients 100 --scale 2 --warm-up 16 --duration 20
bin/tidemark bench publishing --server-count 1 --articles 20000 --clients 100 --scale 4 --warm-up 16 --duration 20
bin/tidemark bench jobs --modes alone --jobs backup,restore --objects 720000
```

The timeouts were 72 s, 70 s, and the remainder of 192 s. In run 1, `vandel` and `jobs` exceeded theirs and printed no report, so
0.4 has two runs of those. The checker found no violation in the 16 commands that completed. `jobs` reads back the source cluster,
not the restored directory.

Latencies are in milliseconds. CPU is microseconds per successful transaction, of all servers together and of the clients with the
load generator. Steal time is in cores; [a run with more than one measures the host](../docs/benchmark.md#figures). The median of
two runs is their mean.

## `vandel` at scale 2, three servers

| Run | Commit | Steal time | Render p50 | Render p99 | Edit p50 | Edit p99 | Servers' CPU | Clients' CPU | Failed transactions |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.4 | Timeout | | | | | | | |
| 2 | ff98c44d | 13.8 | 3.315 | 77.31 | 20.335 | 297.98 | 737 | 779 | 350 |
| 3 | 0.4 | 6.6 | 0.905 | 8.13 | 6.491 | 36.22 | 786 | 835 | 0 |
| 4 | ff98c44d | 0.0 | 0.382 | 2.33 | 1.775 | 8.81 | 694 | 504 | 0 |
| 5 | 0.4 | 15.3 | 4.011 | 54.11 | 24.479 | 228.74 | 638 | 743 | 427 |
| 6 | ff98c44d | 0.0 | 0.375 | 2.61 | 1.771 | 9.14 | 697 | 491 | 0 |

Runs 2, 3 and 5 exceeded the workload's limits. The causes of the failed transactions were not kept.

| Median (range) | 0.4 | ff98c44d | The median against 0.4's range |
|---|---|---|---|
| Render p50 | 2.458 (0.905–4.011) | 0.382 (0.375–3.315) | Below |
| Render p99 | 31.12 (8.13–54.11) | 2.61 (2.33–77.31) | Below |
| Edit p50 | 15.485 (6.491–24.479) | 1.775 (1.771–20.335) | Below |
| Edit p99 | 132.48 (36.22–228.74) | 9.14 (8.81–297.98) | Below |
| Servers' CPU | 712 (638–786) | 697 (694–737) | Within |
| Clients' CPU | 789 (743–835) | 504 (491–779) | Below |

## `vandel` again, on a quiet host

0.4 against c92ded15, on another machine of the same size, whose memory was touched first. Six runs alternated, on new data, with 400
clients and their caches on the servers' disk. No transaction failed, and the checker found no violation in 11 million loads a run.

```sh
bin/tidemark bench --objects 300000 --scale 2 --warm-up 30 --duration 30
```

| Run | Commit | Steal time | Render p50 | Render p99 | Edit p50 | Edit p99 | Re-index p99 | Servers' CPU | Clients' CPU | KB written |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.4 | 0.3 | 0.51 | 3.1 | 3.17 | 16.7 | 95 | 731 | 707 | 20.2 |
| 2 | c92ded15 | 0.0 | 0.49 | 2.9 | 2.69 | 8.1 | 66 | 736 | 685 | 20.3 |
| 3 | 0.4 | 0.0 | 0.46 | 2.7 | 2.51 | 7.6 | 59 | 686 | 636 | 20.6 |
| 4 | c92ded15 | 0.0 | 0.43 | 2.5 | 2.38 | 6.8 | 52 | 661 | 589 | 20.3 |
| 5 | 0.4 | 0.0 | 0.44 | 2.6 | 2.40 | 7.1 | 55 | 661 | 586 | 20.3 |
| 6 | c92ded15 | 0.0 | 0.47 | 3.0 | 2.77 | **170** | **629** | 693 | 637 | 20.6 |
| Median | 0.4 | | 0.46 | 2.7 | 2.51 | 7.6 | 59 | 686 | 636 | 20.3 |
| Median | c92ded15 | | 0.47 | 2.9 | 2.69 | 8.1 | 66 | 693 | 637 | 20.3 |

Every median of c92ded15 is within 0.4's range. The CPU time of both commits drifted by up to 17% during the series, so a cost of a few
percent would not show. Run 6 had a commit gap of 108 ms, with normal renders. That resembles [the disk's slow periods](disk-stalls.md),
but the servers' logs were not kept.

An earlier pair on another host does not count, with 2.0 and 1.3 cores of steal time. The p99 of renders and edits was 15 and 40 for 0.4,
and 25 and 60 for c92ded15.

## `publishing` at scale 4, standalone

| Run | Commit | Steal time | Render p50 | Render p99 | Edit p50 | Edit p99 | Servers' CPU | Clients' CPU | Failed transactions |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.4 | 16.0 | 3.877 | 133.38 | 21.503 | 339.199 | 230.4 | 379 | 64 |
| 2 | ff98c44d | 17.7 | 6.103 | 71.10 | 35.135 | 215.551 | 229.6 | 346 | 0 |
| 3 | 0.4 | 0.0 | 0.307 | 2.43 | 2.251 | 7.651 | 230.2 | 276 | 0 |
| 4 | ff98c44d | 0.0 | 0.304 | 2.09 | 2.219 | 7.647 | 229.1 | 264 | 0 |
| 5 | 0.4 | 14.7 | 2.651 | 29.94 | 16.511 | 119.231 | 240.3 | 385 | 0 |
| 6 | ff98c44d | 0.0 | 0.306 | 2.41 | 2.255 | 7.443 | 225.3 | 268 | 0 |

Runs 1, 2 and 5 exceeded the workload's limits. Only runs 3, 4 and 6 are comparable.

| Median (range) | 0.4 | ff98c44d | The median against 0.4's range |
|---|---|---|---|
| Render p50 | 2.651 (0.307–3.877) | 0.306 (0.304–6.103) | Below, by 0.3% |
| Render p99 | 29.94 (2.43–133.38) | 2.41 (2.09–71.10) | Below, by 1% |
| Edit p50 | 16.511 (2.251–21.503) | 2.255 (2.219–35.135) | Within |
| Edit p99 | 119.231 (7.651–339.199) | 7.647 (7.443–215.551) | Below, by 0.1% |
| Servers' CPU | 230.4 (230.2–240.3) | 229.1 (225.3–229.6) | Below, by 0.5% |
| Clients' CPU | 379 (276–385) | 268 (264–346) | Below, by 3% |

## Backup and restore of 2,014 MB

A backup now reads back what it writes, and a restore checks the records. The times include the start of the command's JVM. `jobs`
reports no steal time in this mode, so the last column gives the time that the virtual CPUs waited for the host during all three
commands of the run.

| Run | Commit | Backup, s | Backup, MB/s | Restore, s | Restore, MB/s | CPU wait, s |
|---|---|---|---|---|---|---|
| 1 | 0.4 | Timeout in the final read-back | | | | 2,230 |
| 2 | ff98c44d | 10.88 | 185 | 6.72 | 300 | 1,580 |
| 3 | 0.4 | 7.87 | 256 | 5.16 | 390 | 330 |
| 4 | ff98c44d | 8.37 | 241 | 5.25 | 383 | 1 |
| 5 | 0.4 | 7.83 | 257 | 2.81 | 715 | 1,250 |
| 6 | ff98c44d | 7.44 | 271 | 2.36 | 855 | 117 |

| Median (range), MB/s | 0.4 | ff98c44d | The median against 0.4's range |
|---|---|---|---|
| Backup | 256.5 (256–257) | 241 (185–271) | Below, by 6% |
| Restore | 552.5 (390–715) | 383 (300–855) | Below, by 2% |

These rates are not comparable with those of [release 0.4](earlier-figures.md#recovery), which are of 9 and 15 GB.
