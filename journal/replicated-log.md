# The replicated log

## The choice

The log is the only write-ahead log, so its latency is in every commit and every lease renewal. The
floor is a round trip and an fsync, about 0.4 ms here. The first server ran on Apache Ratis 3.3.1,
because it is complete and well kept. We then built MicroRaft with our own files and transport behind
the same interface and contract test, and measured both.

`ReplicatedLogBenchmark` runs three JVMs on 12 cores and one virtual disk. The leader proposes commits
of 6 KB at Poisson times, coalesced into entries of at most 252 KB with four in flight. Latency runs
from the intended start to the leader's apply. The machine and its disk were shared with builds and
other measurements, which is the likely cause of the bad third pair. Three alternating runs at commit
`69da92a`; p50 / p99 in ms.

| | MicroRaft | Ratis |
|---|---|---|
| 1 outstanding | 0.44 / 0.74, 0.66 / 1.2, 0.39 / 0.60 | 1.8 / 3.5, 2.2 / 3.6, 2.4 / 4.9 |
| 1,200/s | 0.60 / 1.1, 0.72 / 1.6, 0.70 / 72 | 2.5 / 5.7, 3.4 / 21, 3.4 / 23 |
| 12,000/s | 0.92 / 4.3, 0.59 / 1.0, 2.2 / 19 | 3.8 / 29, 3.4 / 28, 48 / 210 |
| Peak, commits/s | 53,000, 79,000, 41,000 | 17,000, 38,000, 9,300 |
| To a follower's apply at 1,200/s, p50 | 0.66 to 0.80 | 4.8 to 6.5 |
| Cores at 1,200/s, leader / follower | 0.36 to 0.41 / 0.24 to 0.30 | 0.9 to 1.2 / 0.45 to 1.0 |
| Cores at 12,000/s, leader / follower | 0.9 to 1.2 / 0.5 to 0.7 | 1.3 to 1.8 / 0.7 to 1.2 |

The follower row matters as much as the leader's: two thirds of the clients commit through a standby,
which answers only after its own apply. MicroRaft is the log. Ratis wins for nobody, so it moved to
`experiments/ratis-log` without ever getting the rejoin rule. It last ran at commit `fc07ae3`.

## Apache Ratis

### What a correct log needed

- Ratis syncs file contents but no directory. `DataApi.flush` runs before each acknowledgment, so the
  directory was synced there when its modification time had changed, and around each vote.
- Followers learn the commit index from the next entry or heartbeat, or from an extra log entry. A
  subclass of the appender sent a heartbeat at once.
- `RaftServer.submitClientRequestAsync` passes each request to another thread and waits for it.
  Calling the division avoids that.
- The contract test found a stall: a follower that stops after our copy is durable, but before Ratis
  has purged its old entries, never catches up. The start had to repeat that purge.
- Remote exceptions arrive as Java serialization, which a serial filter rejected.

### Attempts to make it fast

One run each, in the same hour and on the same shared machine, so differences below twofold mean
little. Leader p50 / p99 in ms.

| Variant | 1 outstanding | 1,200/s | Cores | 12,000/s | Peak/s |
|---|---|---|---|---|---|
| gRPC, as above | 2.5 / 5.9 | 3.9 / 8.9 | 1.5 | 6.1 / 125 | 21,000 |
| gRPC, `appender.wait-time.min` 0 instead of 1 ms | 1.1 / 2.3 | 1.6 / 21 | 1.6 | 56 / 443 | 17,000 |
| gRPC, log on tmpfs | 1.8 / 2.5 | 2.3 / 3.7 | 0.76 | 2.9 / 12 | 18,000 |
| Blocking sockets (`SocketRpc`) | 0.87 / 1.8 | 1.9 / 8.0 | 0.82 | 31 / 1,054 | 17,000 |
| Blocking sockets, log on tmpfs | 0.96 / 1.9 | 0.96 / 13 | 0.79 | 9.2 / 226 | 13,000 |

- Reused segments and keeping object bytes out of its log were not built. The tmpfs rows stand in for
  the first, since no change to the files can beat a free fsync. The second was not measured.
- The socket transport had an unfair advantage: it announced no commit index and had no TLS.
- Even with no gRPC and no disk, Ratis was slower than MicroRaft with real fsync, at twice the CPU.
- Wrong guess: we expected the fsync of growing segments to dominate. At low load the appender's 1 ms
  pause and gRPC cost more. Removing the pause halved the median there and made 12,000/s worse.

## MicroRaft with our own files and transport

### What reading the library showed

MicroRaft 0.9 is about 600 KB of source, runs on one thread, and leaves store, transport, clock and
executor to the application. Its core rules held up: term and vote are flushed before a reply leaves,
the leader counts only what it has flushed, and only entries of the current term commit by counting.
The rest needed work around it. All of this was found by reading, before the first run.

| Finding | Consequence | Handling |
|---|---|---|
| `RaftStore.flush` blocks the Raft thread | A slow disk stops heartbeats | `flush` returns at once. Acknowledgments are clamped to the durable index, and the leader's flush task is replaced by the writer's completion |
| A sole voter commits its first entry without the executor | Would bypass that clamp | `flush` blocks on a sole voter |
| One request in flight per follower | An entry waits for the previous round trip | `FollowerStream` |
| `nextIndex` falls by one per round trip and never below `matchIndex` | A million round trips for a lagging follower; a wiped one stalls for good | The rejection carries a hint |
| The log is a ring in the heap, and a snapshot is taken every N entries | No retention by bytes, no tie to our checkpoints | The ring holds no payloads; its snapshots only trim it |
| The first snapshot after a restart can move the ring's head backward over empty slots | A null entry for a lagging follower | The library's `nextIndex` is kept at the end of its log |
| A repeated vote request is granted without comparing logs | A rolled-back leader could win its own term again | The repeat is dropped |
| A refused pre-vote does not raise the term | The best log can stay two terms behind, unelectable | The term is adopted |
| A candidate repeats its election without a pre-vote | A cut-off candidate deposes the next leader | It returns to the pre-vote |
| Granting a vote does not reset the election timer | On slow disks the voter disrupts the election that it voted in | Pre-votes pause after a vote, with backoff |
| The leader's quorum check counts learners | Two read replicas keep an isolated leader in its role | Their replies are not passed on |
| A server that is no voter counts its own vote | An election without a true majority | `RejoinGate` counts voters only, and the leader cannot remove itself |
| Replaying its own removal stops a server | A member that was added again dies while catching up | Membership entries name no member |
| At most two learners | Too few read replicas | The membership entry is proposed directly |
| A request below the follower's commit index is acknowledged unchecked | After a forced recovery, a server with another history would count | It stops itself |
| Timeouts are whole seconds, with 100 ms of jitter | Failover took 2.3 to 3.0 s | A clock 25 times as fast, and jitter in the executor |

The first plan was to rewrite the library's append requests in the transport: drop entries already
sent, add entries read from disk, patch `nextIndex` and `matchIndex`. Every case needed another trick,
so the requests are now built from our log in one place. The library still decides who leads, what
matches, what is committed and who is a member. The price is the use of public classes in its `impl`
package (`RaftNodeImpl`, `RaftState`, `LeaderState`), so the version is pinned.

### Disk writes

Python, 1 s per row, one `pwrite` with `O_DSYNC` per record, on a machine shared with other builds
(load 16). p50 / p99 and CPU in µs.

| Record | Writers | Pre-written, `O_DIRECT` | Pre-written, buffered | Growing, `O_DIRECT` |
|---|---|---|---|---|
| 8 KiB | 1 | 165 / 1,426, CPU 64 | 175 / 1,166, CPU 77 | 332 / 1,152, CPU 145 |
| 8 KiB | 3 | 248 / 717, CPU 63 | 281 / 1,260, CPU 88 | 536 / 3,343, CPU 175 |
| 128 KiB | 1 | 208 / 1,335, CPU 67 | 222 / 684, CPU 98 | 355 / 1,453, CPU 132 |
| 128 KiB | 3 | 532 / 2,436, CPU 116 | 602 / 3,828, CPU 216 | 1,653 / 7,361, CPU 324 |

Pre-written files halve the latency, or better. Direct I/O adds only 5 to 12%, less than expected, but
saves up to half of the CPU and keeps a gigabyte of log per server out of the page cache. Three
servers on one virtual disk slow each other by half, so the floor for a commit here is about 250 µs of
disk and not 165.

Format decisions:

- Each write starts a new 4 KiB block. Rewriting the last partial block would be denser, but a torn
  write could then destroy an acknowledged entry.
- Truncation starts a new segment whose header replaces the suffix. Rewinding in place needs chained
  checksums, and logical truncation records (as in etcd) make a sequential reader deliver entries that
  a later record revokes.
- Each record carries the commit index and each segment header a commit point with its membership.
  Recovery therefore needs no index file and gives the library only the uncommitted entries.
- File names carry no order, so reusing a file needs no rename and no directory sync.

### Threads

Network and Raft share one event loop. The writer and the state machine have a thread each. Writing on
the follower's event loop would save two wake-ups, an estimated 90 µs per commit. It was not built,
because three servers on one disk stall together, and a stall of 400 ms would then depose the leader.

### Retention

A fixed 1 GiB below the checkpoint would cover an estimated 7 s at ten times the load, less than a
restart under pressure. A fixed 8 GiB would occupy every disk all the time. So the primary keeps the
larger amount only while a member lags.

### Failover through real clients

`FailoverBenchmark --scenario S`: three servers and six or nine closed-loop writers of 2 KB on 12
cores. Other work held the machine at a load average of 40 to 100, so the writers reached only 140 to
2,700 commits/s, and the figures are no clean measurement. Longest gap in ms, per trial; no
transaction failed.

| Fault of the primary | Any commit | The worst writer |
|---|---|---|
| `kill -9` | 208, 391, 206, 210, 400, 333, 340 | 227 to 475 |
| `SIGSTOP` for 3.5 s | 516, 553, 783, 874, 478 | 1,239 to 1,342 |
| Cut off from the other servers | 482, 611, 461 | 1,783 to 1,815 |
| `SIGSTOP` for 200 ms | 214, 204, 238, with the same primary afterward | 226 to 258 |

The cut-off case misses 1.5 s for the worst writer. The election is over after about 0.5 s, so the rest
is presumably the time that a client stays with a server that still answers but has no primary. A
killed server served again 2 to 9 s after its start on that machine; the log's share of that was not
measured. Nor was the idle latency through a client: at that load the median was 5.9 ms, and the runs
did not finish.

In a profile of `tidemark bench` overloaded at 2x on a small database, the Raft thread and the writer
took under a tenth of a server's CPU samples, and no election occurred.
