# An hour of publishing

**Problem.** No run of `publishing` had lasted over five minutes. [`bin/check-endurance`](../docs/torture.md#endurance) shares its cluster and faults with `bin/check-promises`.

## The first two runs

Both runs had six CPUs of a host with a load average of 50 to 370, and shared them with builds and other scenarios. Their latencies mean nothing: the render p99 was 17 s. That is also why the scale is 0.3.
The servers had fixed heaps of 1 GiB, `history.retention = 60s`, `changes.exact_retention = 10m` and `replication.retained_size = 1GiB`. The backup had `--retention 5m --base-interval 10m`.

**Neither run lost a commit or gave a wrong answer, and neither exited with 0.**

| | First run | Second run, with the fixes of bugs 650 and 651 |
|---|---|---|
| Options | `--clients 400` | `--scale 0.15 --articles 30000 --duration 2700 --interval 90` |
| Minutes; faults | 60; 29 | 45; 30 |
| Checked answers; final articles | 3,707,129; 247,979 | 1,392,129; 86,598 |
| Failed transactions | 0.5%, mostly arrivals that the starved generator dropped | 734, all around the first fault |
| Objects equal on three servers, and in the restored backup | 348,822 | 130,132 |

| By quarter, in MiB unless a count | First run, means | Second run, minima |
|---|---|---|
| Live data | 592, 784, 989, 1,132 | 174, 244, 311, 402 |
| Server 0: data directory, % of the live data | 278, 249, 223, 222 | 402, 404, 419, 301 |
| Live heap | **141, 186, 299, 350** | 77, 86, 92, 99 |
| Resident memory | 1,421, 1,528, 1,556, 1,568 | 1,328, 1,439, 1,474, 1,492 |
| Descriptors other than segments and clients | 130, 125, 139, 125 | 122, 122, 123, 127 |
| Clients: live heap | **405, 585, 742, 822** | 106, 202, 203, 203 |
| Descriptors | 2,513, 2,533, 2,550, 2,533 | 356, 356, 356, 356 |
| Job: live heap | 24, 27, 29, 30 | 23, 25, 29, 31 |
| Sorted runs | 401, 518, 730, 869 | 98, 148, 181, 284 |
| The most on one path | 23, 27, 26, 27 | **17, 13, 13, 17** |
| For each million entries | 14, 14, 15, 16 | **11, 10, 12, 14** |

**Bold** failed the limit of 10% between the last two quarters.

### What they showed

- **The server's heap leaked** with each term as primary ([bug 651](bugs/bug-651-ended-terms-retained.md)). With the fix, six terms left no steps. The remaining 7 MiB a quarter, and the job's 2, were not traced; caches that still fill are the guess.
- **The clients' heap** grew with their caches of decoded objects, by its histograms: 400 clients at 3 transactions a second each do not fill them in an hour. With 40 it is flat, so that became the default for a time.
  The histograms also showed [bug 650](bugs/bug-650-tls-sessions.md).
- **The second run failed on the sorted runs,** which rise and fall with the merges. The most on one path went from 17 to 24, 13 and 22, and stayed between 19 and 31 in the first run. The minimum of a quarter follows that cycle,
  so the rule is probably too sensitive for these two figures. It was not changed after the result. The total grows with the entries, by design.
- A `status` on a starved host got no answer to its survey in time, and then reported that the servers do not belong to cluster `00000000-...`. That refusal is safe, but the message is misleading, and was not changed.

### What failed in the tool

- The job stored its data under the load, where its large commits conflicted until they timed out. It now does so before.
- The first run compared means, and subtracted the clients that `status` reported from a server's descriptors. Clients moved between the two readings, and a primary holds 30 MiB more than a standby.
  The second compared minima, and the sum of all servers' sockets.
- With a small index, the run cannot see a native leak in proportion to it. [The run with 300 million objects](fleet-on-one-machine.md#300-million-objects) did.

## At 1x, with the first form of the check

The changes of the rule and of the client count followed a failure, so both were reverted ([bug 985](bugs/bug-985-endurance.md)).
These runs had eight CPUs of a shared host with a load average of up to 140, so their latencies are not comparable with any others. The backup and the clients' caches were in `/dev/shm`.

The third run, of 34ca6f08, was for diagnosis. It was stopped after 42 minutes and 22 faults, when it reached its memory allowance, so its answers were not checked.
Two heap dumps each of server 0 and the clients, one of the job, and a class histogram at each sample gave the causes.

| In MiB unless a count | Means of 14 minutes each | Cause |
|---|---|---|
| Clients: live heap | 540, 848, 1,057 | The caches of decoded objects; now their entries expire. The checker's outcomes add 15 MiB an hour. TLS sessions peak at 14,300, or 2 MiB |
| Clients: resident memory | 6,886, 8,660, 10,209 | Not judged. By calculation, the caches' write buffers fill to 6,400, and the checker's record adds 1,200 an hour |
| Server 0: live heap | 125, 140, 140 | The node cache filled in 13 minutes, to 36. A primary has 30 more, for recently written keys. The second run had 0.15x, so the same filling probably was its 7 MiB a quarter |
| Server 0: resident memory | 1,441, 1,518, 1,572 | The JVM's own count rose by 28: compiled code and buffers. About 200 are in the C library's arenas. The increments shrink |
| Server 0: descriptors | 338, 364, 391 | One for each segment. The others stayed at 144, 143, 140, but [rose in the fourth run](bugs/bug-985-endurance.md#open-descriptors-of-index-files) |
| Job: live heap | 29, 32, 34 | `StripedBufferPool` has 128 slots, chosen by thread ID. Each round starts 8 new threads, so the slots fill in 16 rounds, which adds 7. It then stayed at 34 |
| Sorted runs | 541, 970, 1,321 | They follow the entries: 13.8, 14.6 and 13.9 for each million. The most on one path stay at 26 |
| Server 0: data directory | 2,394, 3,382, 4,296 | It follows the live data: 307%, 247% and 222% of it |

The server also keeps a few small objects for each summary file of the change log, whose tiers are [bounded](../docs/storage.md#change-log): under 0.1 MiB after half an hour.

The fourth run, of b1a51a82, lasted the whole hour, with 30 faults. **It lost no commit and gave no wrong answer, but exited with 8: one of the 16 judged figures grew.** Server 0's other descriptors had means of 144, 153, 168 and 206, because [index files stay open](bugs/bug-985-endurance.md#open-descriptors-of-index-files).
The live heap was 548, 655, 656 and 669 MiB for the clients, 132, 139, 142 and 141 for server 0, and 29, 32, 34 and 35 for the job. Server 0's resident memory was 1,488, 1,551, 1,574 and 1,591 MiB.
It checked 12,138,635 answers, and 818,975 objects were equal on three servers and in the restored backup. Of the transactions 0.31% failed, all but 65 around the first fault, which kills all servers.
