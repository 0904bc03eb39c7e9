# Leases, outcomes and retention without clocks

Three mechanisms looked as if they needed extra machinery or a wall clock. These choices were made
by reasoning and arithmetic; the simulation and the torture runs check them.

## Confirming that a server is current

A pong must follow every commit saved before its ping. The usual tools are ReadIndex and leader
leases. Both count heartbeat replies, and a server that has returned with an old disk answers
heartbeats, so both would need their own rejoin gate, in every consensus library that we try.

Instead a server sends a random nonce through the log and waits until it applies it. This uses only
the commit quorum, which is already guarded. The same entry carries the server's oldest pinned
snapshot and its disk state to the primary.

The cost is at most 20 small entries a second per server for pings, however many clients there are,
and they share entries with commits. `beginLatest()` costs a commit's latency instead of a round
trip. A quorum of stalled disks stops leases as well as commits; we accept that.

## Finding a lost outcome

A table of commit IDs for 24 hours has 100 million rows at the reference load and a billion at ten
times that, to answer a few hundred queries per failover. The change log already has a record for
each commit, so the ID goes there. An ID contains its client's watermark, and the search starts from
it: a query after a failover reads a few seconds of log. The worst case, an unsaved commit queried a
day later, reads a day of log once, on a catch-up thread.

Fences would also have accumulated for 24 hours. They only have to outlive a delayed finish, so an
ID can commit for five minutes, and apply rejects older ones. The fences stay small enough to be part
of the checkpoint.

## Measuring retention

The first idea was "horizon = last TID minus one hour", since TIDs are timestamps. It fails twice. A
primary whose clock jumps forward by a day reclaims every open snapshot and every outcome at once.
And after an idle hour, the first commit makes all concurrent ones too old.

The replicated state has a timeline instead: the primary logs its monotonic elapsed time each
second, and the state keeps samples of (age, last TID), thinned geometrically to under 300. Downtime
does not count, so every error is toward keeping data.
