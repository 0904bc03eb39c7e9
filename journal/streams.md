# Streams with credit

## Problem

In 0.3, seven budgets bounded connections and replies: partly received messages, buffers, large replies, small replies, pages, summaries and exact
records. They took 35.5% of the heap, and a reply above its budget was exempt. Back-pressure was TCP's, and a server stopped reading a busy connection.
Each gap got a special case, and each special case caused the next bug:

| Bugs | Cause |
|---|---|
| [32](bugs/bug-32-large-prefetch.md) | Nothing bounded the bytes ahead of a pong in a proxy. At 1.5 MB/s a client changed servers every 3 s |
| [222](bugs/bug-222-small-replies-starve-chunks.md), [225](bugs/bug-225-small-commits-starve-chunks.md) | Chunks were framed only when nothing else was. A commit of 500 KB failed after 30 s beside small ones |
| 162, [182](bugs/bug-182-slow-clients-delay-large-records.md), [189](bugs/bug-189-large-record-livelock-on-slow-link.md) | A large invalidation was one frame, held until each client had it |
| [27](bugs/bug-27-read-memory.md), 172, [204](bugs/bug-204-repeated-large-load.md), 223 | Replies held shared memory while they waited for a client or a peer. A load of 100 KB took 7.6 s against 80 ms |

The simulation had no framing, so it could find none of them.

## Design

[The protocol](../docs/protocol.md#flow-control) has the rules. The reasons:

| Decision | Alternative | Why |
|---|---|---|
| Credit acknowledges what was read, and does not promise memory | A charged window for each connection, as in HTTP/2 | 10,000 connections in 8% of 256 MiB get 2 KiB each, less than most votes. Revoking idle windows costs a round trip. A single frame is consumed at once, so it needs no promise |
| Only uploads get a reserved window | | Only they wait for something on the receiver |
| An upload's first 64 KiB need no window | Declare, then send | The grant arrives while they are in transfer |
| A full pool refuses, and has no queue | Waiting for a window | Its holders wait for clients, so a queue would too |
| The sender sizes the window | The receiver | It has the times of both the request and the answer, and one code serves both directions |
| Credit goes with other frames until half a window is in flight | An acknowledgment for each part of a window | A small request then costs no write |
| Two lanes with a window each | One window | A commit reply would wait for the credit of bulk replies |
| A server refuses instead of not reading | | It would also stop reading the credit that drains its queue |
| The target delay is 100 ms | 20 ms, or one round trip | On a busy host the answer waits for a CPU, which a smaller window does not cure. At a delay of 50 ms, 32 KiB would allow 0.3 MB/s. This was computed, not run |
| Large objects are read from the store by offset | Whole, within a budget | No size needs an exemption. The server checks the record's checksum before the last part, and otherwise cancels and loads it whole, which repairs it |
| A large invalidation is read again if another has displaced it | Shared arrays with shared charges; parts from the change log's files | Cursors move in step, so one cached record serves nearly all. A miss reads the whole record for one part |
| Disk reads are ordered by the time that each connection's reads have taken | First in, first out; by bytes | A cold fetch of 256 leaves and a load of 3 KB both return little |
| Overflow closes the largest product of bytes and age | The longest stalled; the largest | A client that reads a trickle while it floods would never be the first, and handshakes are all of one size |

An audit no longer expands an object: the plain checksum is the first literals of its LZ4 block.
A read's timeout on the client had three rules for the time that it excluded. Chunks now name their request, so one rule remains, in `ReadOperation`.

## Measured

One client and a standalone server on four CPUs of a busy host (load average about 30), three alternating runs. Microseconds for each operation:

| Operation | 0.3: time | Now | 0.3: server's CPU | Now | Server's writes, 0.3 and now |
|---|---|---|---|---|---|
| Load of 3 KB | 24.8, 23.5, 24.6 | 25.8, 23.8, 23.6 | 14.3, 13.5, 14.2 | 14.9, 24.4, 13.8 | 1.00, 1.00 |
| Load of 100 KB | 203, 189, 208 | 236, 200, 217 | 155, 134, 160 | 164, 159, 156 | 5, 6 |
| Load of 1 MiB | 1,866, 1,824, 1,785 | 1,652, 1,513, 1,827 | 1,350, 1,320, 1,300 | 1,240, 1,170, 1,360 | 35, 39 |
| Load of 30 MiB | 58,200, 57,200, 58,400 | 46,700, 51,700, 50,200 | 40,000, 38,000, 40,000 | 32,000, 34,500, 35,000 | 964, 1,084 |
| Commit of 1 KB | 901, 582, 394 | 518, 547, 601 | 770, 633, 465 | 778, 628, 733 | 10, 10 |

The small load also has the same reads and wake-ups. The 24.4 µs did not repeat, and is unexplained. The sixth write at 100 KB was the header, sent before
the first part was read; it now waits for that part. These runs preceded the spool.

One run each:

| Scenario | 0.3 | Now |
|---|---|---|
| Three threads load 8 MB each at 1.5 MB/s, through a proxy that buffers without a limit; slowest small load beside them | 9.3 s, and a lost lease | 0.50 s |
| 64 threads commit 30 KB at 100 Mbit/s through that proxy; slowest commit of 500 KB | 0.28 s | 0.44 s |
| `slow-client` with 30,000 commits: memory for each slow client; resumption | 0.58 MiB; 0.13 s | Not measurable; 0.08 s |
| `restart-storm` with 100 clients: start until all serve | 2.7, 2.4, 3.4 s | 3.4, 2.8, 2.7 s |
| 9,900 idle sessions without TLS, `-Xmx256m` | | 4.5 KB each, outside the pool |
| 2,000 of them request 30 MiB and stop reading; another client's load of it | | 0.87 s, with 20 MB more of live heap |

400 clients with summaries of up to 40 MB returned to three servers in 21 and 25 s, and in 21 and 25 s with 0.3. In one more run, beside another
cluster on the same CPUs, only 229 had returned after 41 s. Over links of 100 KB/s, 11 of 150 served after a minute, and 16 with 0.3.

The proxy of the second row never fills the client's socket, so it does not show bug 225. A large commit now gets at most half of the link beside small ones.

## The simulation

It runs `SocketConnection` over simulated sockets, with frames of 64 bytes to 64 KiB. Its check of progress alone would miss most deadlocks, since a
client reconnects after a second. So it reports a connection that has something to send while both processes are idle. Seeds 10,000 to 29,999 had no violation, with the spool.
Planted defects, in 60 seeds each:

| Defect | Seeds that report it | As |
|---|---|---|
| Credit is never requested | 31 | Deadlock |
| A transfer in parts is not told to continue | 8 | Deadlock |
| An aborted upload keeps its window | 3 | Memory not returned |
| A frame passes the queue of its lane | 5 | P6, among others |

## What failed

- `close` first wrote only the frames that had credit. With tiny frames a survey lost its `Identity`, and 81 of 400 seeds made no progress. The ordered lane now needs no credit before a close.
- Summary parts of stalled clients were first dropped by a timer. 400 of them held 22.6 of the pool's 24 MB until it ran. They are now dropped when the lane fills.
- Progress was first only credit. A reader that emptied its full socket slowly looked stalled.
- A read's first tick counted as a wait even behind an upload, so a client left its server 100 ms early.

## What remains

- The scrubber, `verify`, and the repair of a damaged record still read one object whole, outside the windows. So does a server that supplies a peer's repair.
- A reply that is not read in parts counts up to a third of the pool.
- A window grows only when it is exhausted, and shrinks only after an answer. If a fast link suddenly becomes slow, up to 2 MiB precede one pong.
- A load whose caller has given up is still sent.

## Tests

| Scenario | Test |
|---|---|
| Bugs 32, 222 and 225; windows; uploads | `CreditTest` |
| Bugs 26, 182 and 189 | `ConnectionMemoryTest`, `LargeInvalidationTest`, `HeapBudgetsTest`, `MisbehavingClientsTest` |
| Bugs 27, 172 and 223; fairness | `LargeLoadTest`, `CatchUpMemoryTest`, `ReadQueueTest` |
| Bugs 119, 190, 204 and 205 | `ReadSchedulerTest` |

## A false deadlock in the simulation

Seed 1032157, on aef67a18, reported a deadlock of a standby's link with 373 unsent bytes. The primary could not send, and the simulated socket holds
back its writable event during such a partition, as TCP does without acknowledgments. The monitor took the connection for idle. A socket with a
pending event now counts as in progress; with that change alone, the seed passes.
