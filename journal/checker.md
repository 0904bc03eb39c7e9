# Checking every load at 800,000 loads a second

## Problem

The benchmark must verify every load and commit, at up to 240 million loads and 27 million written
objects in five minutes, on the cores that the clients also use. The same checker has to serve fault
runs on several hosts, in which clients are killed and clocks jump.

## Options

The first two were estimated, not built.

| Option | Cost during the run | Drawback |
|---|---|---|
| Check online behind a moving TID frontier | A shared version table; a few cache misses a load | A read can precede its writer's acknowledgment, so reads queue. One stalled client holds the frontier. Hosts must exchange commits. No record remains |
| Aggregate reads into the lowest and highest snapshot of each version | A concurrent table of up to 29 million versions, over 1 GB | Exact for P2, but a violation no longer names its transaction |
| Record everything, check afterwards | A 13-byte append for each load | About 4 GB of disk at ten times the load |

We record everything. It takes the least CPU from the measurement, records from several hosts merge
by being copied into one directory, and someone else can check the same record with other rules. The
check streams the reads, so its memory follows the writes only.

## Decisions

- **Versions are named by a random ID in the payload**, not by the `startTid` that the client
  reports. A cache that pairs the right TID with the wrong bytes would pass a check of metadata.
- **Each attempt of `client.run` gets a new ID.** If `run` repeats an attempt that was in fact saved,
  someone reads an attempt recorded as not saved, which is how a double application shows.
- **An attempt without an outcome** is placed at the lowest snapshot that saw one of its writes. The
  true TID can be lower, but no recorded read of those objects lies between the two, because every
  writer reads what it overwrites. That avoids a search over possible outcomes. A deletion carries no
  ID, so reads of an absence after an indeterminate deletion are counted and skipped.
- **P6 across hosts uses causality, not wall clocks**, since the fault runs set those. A commit sent
  at `a` on one clock and seen at `b` on another bounds their offset by `b - a`.
- **One-way partitions between servers need the sender's identity**, but a server advertises one
  address to all. Looking up each connection's owner in `/proc` would work on Linux. Giving each
  server's JVM its own hosts file (`jdk.net.hosts.file`) needs no parsing and no hook in the server.

## The workload's tree

The workload has 70% index nodes and a tree of fan-out 100. A tree over the 600,000 articles alone
has about 6,000 inner nodes, so 99.6% of the index nodes would never be rendered, and almost no write
would invalidate anything that a render reads. We put all index nodes into the tree instead, and let
each leaf name an article. Large objects are walk targets like articles. Both choices lower the hit
rate and were made before any measurement.

## First torture runs

Five runs of 50 to 100 s, with 1, 3 and 5 voters, on a machine so loaded that a server took up to
40 s to start. They checked 2.9 million loads and 80,000 commits. Three passed.

- **Seed 3, three voters: a false P7 violation.** A restarting client had to resolve its unknown
  outcomes within a minute, while other faults kept the cluster down for longer. P7 holds only once
  the client reaches the cluster. A restart now asks once, and the next instance inherits what stays
  unknown and must resolve it after the last fault. (The first version of this change dropped those
  outcomes and let the reads decide, which a review found less strict than the original.)
- **Seed 5, five voters: a server did not serve within two minutes.** Each store copy took longer
  than the 1 MiB of retained log covered, so the server copied the whole store again and again. No
  answer was wrong. The same happens to any store whose copy outlasts the retained log.

## Review of the P7 check

Commits 84ce0c4 and 0c1fe3d were reviewed together, against the check before them, by a model that had written
neither. Verdict: **at least as strict in everything that P7 promises.**

| | Before | Now |
|---|---|---|
| Which unknown outcomes must be resolved | Those queued when their client closed. One that the close itself caused was dropped | All. Every instance of a client shares one queue |
| By whom | The instance that sent the commit | Also a later instance, as `resolveCommit` promises |
| Deadline | A minute without progress | A minute in total |
| When | At each restart, even while faults kept the cluster down | After the last fault. This is the one relaxation, and P7 promises nothing sooner |
| The answer | Checked against all reads | The same, in the history of the original attempt |

Both versions had one gap: an attempt that ended with any other exception had no outcome, so nothing checked that
it was not saved. It is [closed](fault-testing.md#errors-in-the-tests).
