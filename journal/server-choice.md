# Choosing and leaving a server

## Far servers

Each client ranked all members at random. With three near voters and a read replica 80 ms away, a quarter of the clients
moved to the replica and paid that for every miss.

| Source of the round trip | Verdict |
|---|---|
| The time to connect | A proxy answers it locally, and with TLS it is mostly CPU time |
| Pings | They wait for a quorum, and cover only the current server |
| Repeated `Identify` on a connection of its own | Kept: the minimum of eight samples, 20 ms apart |

Ranking strictly by time would send all clients of one rack to one server. So servers within 1.5 times the shortest round
trip plus 1 ms count as equal, and keep their random order. Near servers are measured again after 30 minutes, far ones in
every round.

The first version trusted one measurement. On a host with a load average of 35, 9 of 60 clients then moved between servers on
the same loopback interface. A server now ranks as far only after two. With the replica above, none of 32 clients used it.

## A paused server

Its clients waited for 1.1 s of silence, so renders took 1.3 s around a paused primary, whose successor is ready after 0.5 s.

A shorter timeout would drop the lease and the requests in flight at every long pause of a server or the network, perhaps for
no better server. Instead the client keeps its connection, sends a hello to another server, and moves only if that is welcomed
first. A welcome needs a quorum, so the move happens when the election ends. The timeout starts at an unanswered ping. It
grows with the shortest pong delay and with the bytes that precede the ping, so that a far client or an upload does not trigger
it, and bytes of an incomplete message count as an answer.

`tidemark bench failover --clients 60 --objects 50000 --scale 0.2 --trials 2 --warm-up 5s --period 10s`, on that busy host:

| Pause of the primary | Longest commit gap, ms | Render p99.9, ms |
|---|---|---|
| First | 528 | 559 |
| Second | 636 | 721 |

At 3x it was 793 ms. Reading the rule showed a cause that grows with the load: the allowance of 1 ms per KB counted all bytes since the last pong, also those sent after the
unanswered ping. A client that keeps submitting commits to a paused server thus kept extending its own timeout. Now only the bytes before that ping count. The probe starts regardless of them, and a
welcome with a later epoch ends the wait, since no upload explains why the client's own server has not announced an election.

With that rule, `bench failover --scale 3 --objects 500000 --trials 2 --warm-up 15s` on 32 cores (c78fb8d9) still missed 600 ms, and no transaction failed:

| The primary is | Longest commit gap, ms | Render p99; p99.9, ms | Edit p99, ms |
|---|---|---|---|
| Paused | 517, 545 | 357, 295; 647, 637 | 603, 665 |
| Killed | 296, 205 | 39, 44; 318, 227 | 377, 166 |

Serving misses from a standby before the election ends would halve the figure, but needs loads on a second connection, outside the ordering that I3 relies on. It was not built.

## After a full outage

Clients gather on the server that listens first, and used to spread out over a minute. After a gap of more than 1 s, they now
try their preferred server about a second later.

`tidemark bench restart-storm --clients 200 --objects 300000 --cache-entries 10000 --restarts 2 --warm-up 15s`, at 1x and a load
average of 50: all clients served 3.3 and 3.5 s after the processes started, within 0.45 and 0.17 s of the first. After the
first restart, the render p99 of successive 5 s periods was 3,700, 121 and 9 ms, and that of edits 4,500, 3,700 and 18. So latency
was normal after 5 to 10 s, not after 3. The clients' return is no longer the cause. Those figures came from 5 s periods on an overloaded host.

`restart-storm` now reports when the first 2 s begin in which every half second has a p99 within 50 ms. Times are from the first client that serves.

| Machine and load | Servers | Start until all serve, s | Renders normal, s | Edits normal, s |
|---|---|---|---|---|
| 32 quiet cores, 400 clients, 1x | Default | 2.26, 2.11, 2.21 | 1.35, 1.06, 1.23 | 1.35, 1.56, 1.73 |
| 4 cores for all four JVMs, 50 clients, 0.25x | Default | 6.5, 5.1, 6.8 | 4.0, 3.7, 5.5 | 5.5, 5.2, 6.0 |
| | C1 only | 3.1 | 1.1 | 1.6 |
| | An ahead-of-time cache with profiles | 4.1, 3.8 | 3.5, 3.2 | 5.5, 4.2 |
| | `Tier3DelayOn=1`, `Tier3DelayOff=0`, for less profiled code | 6.4, 5.6 | 5.3, 5.5 | 9.3, 7.5 |

The cause is the compiler. On four cores, its threads took 1.1 to 1.9 cores throughout the recovery, as much as all of the servers' other threads. With spare cores the target is met, so nothing was changed:
C1 alone would lower the peak throughput, and the cache mainly shortens the start.
