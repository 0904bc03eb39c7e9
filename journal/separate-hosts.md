# A fleet of separate hosts

## The question

On one machine, the clients share a few JVMs and the servers' cores, and saturate them first. So no run there can answer this:

1. Do the servers carry thousands of client **processes** on separate hosts, through a power loss of the primary and of all servers?
2. Does each added read replica add its share of loads?

A power loss drops unsynced writes, which a kill on one machine does not. Separate processes each have their own cold code, TLS handshake and timers.

## The smallest cluster that answers it

A `bench` process with one client, a 64 MiB heap, the serial collector, C1 only and a shared class archive was measured here, eight at a time, on a busy host.
It took 113 MB, 6 to 7 s of CPU time to start and warm up, and 3.5% of a core at its share of 1x, while the fleet committed at about 0.25x.

| Part | Need | Machines |
|---|---|---|
| 2,016 client processes | 228 GB and 70 cores; more for the full stream of invalidations, and about one core a machine for its tunnelled network | 14 of 8 cores and 32 GB, with 144 processes each |
| Three voters | 4 cores each carried 4,000 clients at 1x [with release 0.1](figures-0.1.md#clients-on-separate-machines) | 3 of 4 cores |
| Read replicas | Three give four points, and double the servers. They equal the voters, so that shares can be compared | 3 of 4 cores |

That is 20 machines with 136 cores, once, for at most 25 minutes. The 32-core machine has half of that memory and less than half of the clients' cores.
