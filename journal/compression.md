# Compression at the client

## Problem

Three servers on one disk each log and store every written byte: at ten times the reference load
that is about 1.6 GB/s before compaction, on a disk that writes 2.8 GB/s. The workload's bytes are
half compressible.

## Options

| Where | Outcome |
|---|---|
| In each server's store | Three compressions per write and one expansion per load, on the servers; the log and the sockets gain nothing. Not built |
| At the committing client, expanded on every read | One compression, but every cache hit allocates and expands. Not built |
| At the committing client, expanded once before the cache | Chosen. A nearly full cache now keeps its less read objects compressed ([popular-objects.md](popular-objects.md)) |

The stored database of 2 million objects fell from 9.2 GiB of payload to about 5.6 GB per server. In
a profile at scale 3, compression took 0.13 cores and expansion 0.03, over all 400 clients. Its
effect on latency was not measured by itself: the machine was too noisy then, and the quiet runs that
followed contain other changes too.

Objects above 32 KiB compressed are an exception: they are cached compressed and expanded by each
reader. One render in 60 reads a large object, and expanding it on the event loop delays every client
of that loop. This too was measured only together with other changes. Scans are exempt: with the
expansion on 32 callers' threads at once, a backup exceeded a 256 MiB heap.

Sending a delta against the version read would cut the log's bytes about fivefold more. It was not
tried, because the profile put the log at under a third of a core per server, and no longer on the
path that limits the score.

[candidates.md](candidates.md) has later measurements of both compression by itself and deltas.
