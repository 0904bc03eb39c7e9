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

The election now sets the figure. It was not measured at 3x or on a quiet host.

## After a full outage

Clients gather on the server that listens first, and used to spread out over a minute. After a gap of more than 1 s, they now
try their preferred server about a second later.

`tidemark bench restart-storm --clients 200 --objects 300000 --cache-entries 10000 --restarts 2 --warm-up 15s`, at 1x and a load
average of 50: all clients served 3.3 and 3.5 s after the processes started, within 0.45 and 0.17 s of the first. After the
first restart, the render p99 of successive 5 s periods was 3,700, 121 and 9 ms, and that of edits 4,500, 3,700 and 18. So latency
was normal after 5 to 10 s, not after 3. The clients' return is no longer the cause. The backlog of conflicting writes on servers
that still compile their code probably is, but that was not profiled.
