# ZODB on Tidemark

## Problem

ZODB keeps objects in Python's memory, above any storage. ZEO keeps them right by pushing
invalidations to an I/O thread in each process, which must be ordered against load replies, against
the process's own commits and against the start of each transaction. ZODB's race tests exist because
that ordering has been wrong, and ZEO's client serves its cache while it is disconnected.

## Options

| Option | For | Against |
|---|---|---|
| Speak ZEO's protocol | No new Python code | The stock client breaks P5 |
| Port the client to Python | No extra process or round trip | The cache and its invariants written twice; one cache for each process |
| An agent that pushes invalidations to a Python thread | A transaction begins without a round trip | ZEO's races again, and a lease to keep in Python. Every process wakes for every commit |
| **An agent that is polled at each transaction boundary** | No thread, no race | One local round trip for each transaction and each cache hit |

Only the last was built; the others were rejected by reasoning.

[zodb-failures.md](zodb-failures.md) covers forks, signals and restarts, and replaced the `io.FileIO` reader below.

`TidemarkStorage` implements `IMVCCStorage`, so ZODB gives each connection its own instance and calls
`poll_invalidations` at each boundary. That one request checks the lease, takes the snapshot and
returns the OIDs changed since the previous one. Every load names that snapshot, so no invalidation
can overtake it. The agent keeps one list of recent commits for all workers. An idle worker costs
nothing, and one that has missed more than 200,000 changes drops its objects.

## Measurements

On 8-core virtual machines; [figures-0.1.md](figures-0.1.md#zodb) has the final figures.

The first run met the commit target (2,400 against 47 commits a second at 400 clients), but one
client was slower than on ZEO: 241 against 272 adds and 1,706 against 2,257 cold reads a second.

- **The benchmark measured a cold JVM.** It empties the cache by restarting the agent, and then timed
  the agent's first loads. Half of the objects now warm it up, on both systems. Cold reads at 40
  clients rose from 22,800 to 44,100 a second, together with the two changes below and the event
  loops' polling; these were not separated.
- **Polling in the agent.** A load from the cache is mostly two wake-ups. The agent's thread now polls
  its socket for 200 µs after each request, on at most a quarter of the cores. Alternating runs with
  one client:

  | Polling | Load from the cache | Warm reads/s | Cold reads/s | Updates/s |
  |---|---|---|---|---|
  | Off | 53, 57 µs | 6,717, 6,527 | 2,344, 2,371 | 251, 335 |
  | 200 µs | 40, 41 µs | 9,299, 8,179 | 2,745, 2,630 | 314, 388 |

- **`io.FileIO` instead of `socket.makefile`** takes the Python-level `readinto` out of every reply.
  It was not measured by itself.
- **Several ZEO runs with 400 clients hung.** The first guess was a writer that ZEO had
  disconnected, so transactions now run in `transaction.attempts`. That did not help. Breaking the
  barrier on a failure showed clients that never finished connecting while others were already
  committing; one run had logged "new last tid must be greater than previous one". All clients now
  connect before any writes.

Warm reads were three to nine times slower than ZEO's, whose cache is inside each process, until workers
[read from shared memory](zodb-shared-memory.md). Not tried: returning
only the changed OIDs that a worker has loaded. Each of 400 writers now receives every other
writer's OIDs, which probably explains why they commit less than 40 do.

## The checks' duration

`run-checks` took over 5 minutes on a loaded machine, and its tests 141 s on an idle one, 50 s of it
starting clusters. Without the optimizing compiler `cluster start` takes 2.9 s instead of 3.6 s. A
class-data archive brought that to 2.4 s but took 5.9 s to create, and was left out. With the first
change and four test processes the same 58 tests take 66 s.
