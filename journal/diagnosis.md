# Finding out why a page is slow

## Problem

In a trial with a newsroom of 30,000 articles, none of the 24 server and 13 client series measured a latency. A client that scanned the word index in a loop
looked like an idle one. After 8 s of SIGSTOP under writes, `status` showed a lag of 0. A leaked snapshot was visible, but nothing ended it. A conflict on a unique key was reported as
`13 tidemark.TreeNode`, and `inspect` needed an OID and printed one line with the header's hashes.

## A client's lag

| Option | Result |
|---|---|
| The last TID written to its socket (release 0.3) | The socket buffers take minutes of invalidations, so a stopped client shows 0 |
| The server's last TID minus the watermark of the last ping | A healthy client shows up to 500 ms, its ping interval. Worse, the first commit after an idle hour gives every client an hour of lag, and an alert |
| That difference at the moment of the ping, capped by the age of the last confirmed marker, plus any silence over 1 s | Chosen. `ClientLag` needs no change of the protocol. A client that stopped in an idle database shows its whole silence once a commit arrives |

## Ending a leaked snapshot

Closing the connection does nothing: the client reconnects within milliseconds, and its next ping pins the snapshot again. A list of banned
clients on the servers would have to be replicated, since the client may choose another server, and would also stop its healthy transactions from pinning. So the
server sends `Goodbye(DISCONNECTED)`, and the client drops its pins. Ending the cache's generation would have been fewer lines, but tells every listener to drop its state.

The server closes the socket a second later, because a close with unread input resets the connection and can discard the goodbye. A stopped process
can still miss it. Nothing unsafe follows from that or from a read without a pin, since every load checks the horizon.

## The key of a conflict

The primary remembers hashes of written keys, and the loser's vote has the keys themselves, so it can name one. `RecentKeys.findConflictKey` searches again only after a conflict, which keeps
the path of a successful vote as it was. The reply has at most 8 keys of 512 bytes. The primary cannot format them, since index definitions belong to the typed layer. That layer names them
from the definitions that it has cached, without I/O, because the snapshot has closed by then. Conflicts found in the stored leaves, after a failover, are by leaf and have no key.

## Statistics

A transaction has plain `long` fields, so a hit costs one more increment. The clock is read only around a wait that has not completed. `run` carries the counts from attempt to attempt, and logs once.

The log is off by default, as PostgreSQL's `log_min_duration_statement` is. Scans, feeds, backups and the agent hold snapshots for seconds on purpose, so no default threshold is right for them
and for a page. Turn it on in web servers. It has the application's calling line because reads have no label.

## Histograms

Own arrays of `LongAdder`s would be cheaper than Micrometer's `Timer`, but Micrometer cannot publish foreign buckets as a histogram: function counters get the suffix `_total`, and other
registries would not know them. So the measured code calls a `LatencyRecorder`, to which the metrics port attaches a `Timer`. The cores, the simulation and `replication` stay free of the library.
There are 18 fixed buckets. A store copy replaces the counters, and the timers attach again at the next scrape; operations until then are missing.

The replication histogram reuses the times that `LogTimer` already takes, and the log's and apply's reuse theirs. Only loads and commits read the clock twice more.

## Cost

The budget was 2% of the CPU time of `publishing`. Runs had 5,000 articles, 40 clients and one server at 0.5x for 20 s, on 4 cores of a busy host, with every timer attached.
"With" is a5882c9e, and "without" is that commit with it and 0a2949ed reverted.

| µs per transaction, clients + server | Without | With |
|---|---|---|
| First pair | 377 + 383 | 362 + 366 |
| Second pair | 458 + 375 | 474 + 528 |
| Third pair | 471 + 502 | 503 + 532 |

That says nothing about 2%: the same build varies by over 25%. Flight Recorder, at 1 ms for 16 s, gives a share that does not depend on the host's load. Stacks with a frame of Micrometer or of the new code were
35 of the clients' 3,627 samples (1.0%) and 24 of the server's 3,118 (0.8%). That omits the inlined increments and clock reads, and its denominator omits the kernel and the collector.

A later measurement sampled all CPU time of both processes with async-profiler, for 28 s at 0.15x on 3 busy cores. It alternated runs with the statistics alone, which are always on, and runs with
every histogram, a slow log at 2 s, and a scrape of each registry every 12 to 15 s. The shares include the clock reads. Their denominator, about 7,000 samples, omits the compilers, which still took half of the time.

| | First pair | Second pair | Third pair |
|---|---|---|---|
| Statistics alone | 0.22% | 0.17% | 0.37% |
| With histograms and the slow log | 0.74% | 3.4% | 0.75% |
| Scrapes, in addition | 0.71% | 1.0% | 1.2% |
| µs per transaction, alone; with | 3,555; 3,679 | 3,377; 2,844 | 3,338; 3,641 |

The second run with histograms was starved of CPU, and its 40 clients logged 2,075 slow transactions. Those lines were 2.3 of its 3.4 points, so the budget does not hold while every client of a JVM logs at its limit.

## Alerts and the dashboard

`MonitoringTest` runs `promtool`, which shows that a healthy cluster raises no alert and a failing one raises each. It also has Prometheus scrape four servers over TLS and a client, requires a number from every query of the dashboard
and a sample of every series that the rules name, and kills a voter. conda-forge's Prometheus 2.34 has no `promtool`, so it unpacks Debian's. Grafana itself has not loaded the dashboard in any test.

`up == 0` cannot tell a voter from a read replica, nor see a member that nobody scrapes. So each server publishes how many voters it knows and whether it is one, and the alert compares the two.

## `inspect`

A line-based diff of the JSON would need a library, and shows a whole paragraph for one changed word. Fields are flattened to paths instead, and a changed value is cut to what lies between its
common prefix and suffix. An array of scalars is one value, or an insertion would change every later path. The first version read the collections' names before anything else, and so failed
whenever the root was unreadable, which is when the command is needed most.
