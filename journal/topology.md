# One primary, and clients on every server

## Problem

400 clients need far more loads than commits, and every client needs every invalidation in commit order. This entry
was written afterwards, from the code. The alternatives were judged by argument and not built.

## Who owns the data

| Option | Verdict |
|---|---|
| Partition the objects among several primaries | A re-index writes about 300 nodes, so it would span partitions, and a snapshot would need a watermark for each |
| One primary that also serves all clients | The standbys idle, and a failover disconnects every client |
| Loads from any server, invalidations from the primary | A load reply and the watermark then come from different states, and the fan-out stays on one machine |
| One primary for commits; each client takes loads and invalidations from one server | Chosen |

Loads and fan-out grow with the servers, and the standbys' clients keep reading through a failover. A commit through a
standby pays one more hop, and a break of that hop gives an unknown outcome, like any other. A single server runs the same
code with one voter, so there is one write path to test. [scale.md](scale.md) estimates where one primary ends.

## Fan-out

At 1,200 commits a second, one socket write for each commit and client would be 480,000 writes a second. At about
10 µs each, that is five cores, and fifty at ten times the load.

| Option | Verdict |
|---|---|
| Track what each client caches, and send only that | Up to 800 million entries on the servers, which a restart or a move loses |
| A queue for each client | A slow client needs unbounded memory, or loses its cache |
| Every client is a cursor into one change log | Chosen. The same code serves live, slow and returning clients |

Records are encoded once, so a batch is one copy from `ChangeTail`. An event loop waits 0.5 ms for each of its clients between
two fan-outs, at most `network.max_fan_out_delay` unless the loop is [saturated](overload.md), so a few clients see commits at once and many share writes. Load replies take
pending invalidations along, and a commit's reply never waits for the fan-out. The cost is that each client decodes
every invalidation, which a filter makes cheap ([candidates.md](candidates.md)), and that the writes grow with the
number of clients ([scale.md](scale.md)).

## What the server knows

The server stores opaque bytes with a checksum and a list of referenced OIDs. Loading application classes would allow merges
and queries, but would tie server upgrades to deployments and run application code in the commit path. So conflicts are
avoided in the data structures instead ([sorted-map.md](sorted-map.md)), and `verify` still finds dangling references.

For the same reason access control has no users or objects. A role is a field of the client's certificate, so the servers
replicate no credentials, and one mechanism covers clients, peers and metrics. The price is that a certificate can only be withdrawn by replacing the authority.
