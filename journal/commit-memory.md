# Admitting commits by memory

Superseded by [the spool](commit-spool.md).

## Problem

A server refused a large vote only after it had received and checksummed all of it, and the client then uploaded it
again. Twenty commits of 256 MiB kept the event loops busy with uploads that were thrown away, and small commits stalled
for seconds. The limits were also constants, so three commits of 30 to 60 MiB ended a majority of servers with `-Xmx256m`.

## Options

| Option | Verdict |
|---|---|
| Refuse at the first chunk, from a length in its header | The rest is already in the socket, a standby does not know the primary's queue, and a refusal is no queue |
| Stop reading the connection until there is room | It also stops that client's pings and loads |
| **Ask the primary first, and wait in its queue** | Chosen. It costs one round trip, from 2 MiB on |

The permit is a reservation without locks, so renewal, expiry and release were already there.

## Details that the first draft got wrong

- One queue made a commit of 3 MiB wait behind twenty of 256 MiB. Commits above the pool now run one at a time beside it.
- A permit's holder may wait for the locks of a reservation whose holder waits for a permit. Such a holder has its own room.
- The servers counted small and large votes together, so permitted uploads could fill the count and shut small commits out.
- Every server applies every commit, so the limit follows the smallest heap that a member has reported to this primary.
  A new primary knows only its own for the first second, and never learns that of a member which stays down.

## Results

Three servers on one loaded machine, one run each.

| Load | Result |
|---|---|
| 20 commits of 256 MiB at once, `-Xmx24g` | 4 saved, the rest refused after 10.7 s at most. Small commits stalled 5.5 s in total, at most 0.9 s at once; one large commit alone stalls them 1.6 s |
| One object of 64 MiB, `-Xmx256m` | Refused in 0.1 s, with the heap that it needs |
| `-Xmx256m` and `-Xmx600m`: concurrent commits at 97% of the limit as large objects, tiny objects, a bulk build and updates of keys; 60 clients with 1.9 MB each | All saved, no server ended |

A seventh of the heap was chosen so that `-Xmx2g` keeps taking the largest commit. Larger shares were not tried.

## What remains

A saved large commit still stalls the small ones while it is applied. A client with the write role can still use up the
OIDs with about a million allocations of the largest size.
