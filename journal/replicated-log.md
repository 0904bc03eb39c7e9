# The replicated log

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

