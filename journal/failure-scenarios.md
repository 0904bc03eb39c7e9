# The three load failures, run at full size

`docs/scenarios.md` describes the four commands. All runs below were on a 32-core VM shared with other
builds and load tests, at load averages of 40 to 150 and up to 22% steal. Counts and checked answers
are valid. Times say little, and each full-size scenario ran once.

## Lock requests filled a connection

The first small `slow-client` run fell to 7 commits a second before any client had stalled, with a
render p99 of 18 s. Renders take no locks, so the connection itself had to be blocked. A server stops
reading a connection with 1,024 open requests. When all of them wait for locks, a reservation's holder
on that connection can neither load nor vote, and every reservation lasts until its expiry.

The client now keeps at most 128 lock-waiting requests on the wire. Loads, pings, finishes and votes
that hold a reservation are exempt. Raising the server's limit would only have moved the threshold.

Deliberate overload (`bench --clients 4 --objects 20000 --size-factor 0.1 --scale 3 --server-count 1`),
alternating, in the last five-second interval that each run reported:

| | Loads per second | Commits per second |
|---|---|---|
| No limit | 365; 12,896; 2,273 | 52; 65; 43 |
| Limit of 128 | 202,865; 136,661; 95,133 | 444; 261; 190 |

Reads survive now. Commits still stay far below the 3,600 offered: the limit does nothing about the
queueing in the lock table.

## Uploading votes that are known to lose

A profile of an overloaded server showed most of its CPU receiving and checksumming large votes that
then conflicted. The client often knows already, because the winner's invalidation arrived while the
body ran. A vote above 8 KiB is now compared with the last 32 KiB of invalidations first. Using the
cache's closed ranges instead would have needed no buffer, but a range may end early after a summary,
which would report conflicts that never happened. The gain has not been measured.

## Applying a large summary

With 300 million OIDs a summary is 37 MB in about 150 parts, against a hash index of 2 million
entries. Applying all parts on one thread, three alternating JVMs of three repetitions each:

| Method | Time | Memory |
|---|---|---|
| Merge 4 MiB of parts, scan the index, repeat (first version) | 1.18 to 2.47 s | 4 MiB |
| Scan once into a bitmap of cached OIDs, and intersect each part with it (chosen) | 0.45 to 1.06 s | 4 MB, and up to 50 MB briefly |
| Merge all parts, scan once | not built | 37 MB for the whole transfer |

Both closed the same number of entries. With the first version, a returning client took 3.3 to 4.0 s,
and 40 returning at once in one JVM took 36 s and raised the edit p99 of other clients in that JVM to
22 s. They share its event loops, on which summaries are applied, so that figure blames the harness
and the client, and says nothing about the server.

## Restart storm

400 clients with 2 million entries each kept their caches through three kills of a single server, and
a cache of the whole database kept exactly its unchanged entries. But they took 17 to 34 s to return,
at a load average of 146. With 20 clients at a load average of 63 it was 5 to 10 s, nearly all before
the first client returned. The causes were not separated.

One was found by reading: connections resolved their address on a virtual thread, behind the tens of
thousands of transactions that the first returning clients release. They use platform threads now.

## Hot node

Without injected delays, no reply crossed an invalidation in either run. Presumably this is because
the server answers loads of resident objects on the event loop that also sends the invalidations. So
an undisturbed run proves nothing about the race. With replies held for up to 40 ms, 737 and 1,570
crossed, and no read was stale.
