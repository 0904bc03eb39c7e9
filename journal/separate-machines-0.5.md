# The hard cases on separate machines, with release 0.5

## The questions

On one machine the clients share a few JVMs and saturate it before the servers. So no run there can answer these:

1. After a power loss of all servers under load, when do half, 90% and the last of 2,016 client processes serve, and why are the last ones last? Do [the changes](restart-storm.md) halve that time?
2. Where is the servers' own limit, does the goodput collapse beyond it, and do clients gather on the primary?
3. Does the hot node take its 50 updates a second, and in how many round trips?
4. What does a kill of the primary cost at the peak?

## The smallest cluster that answers them

| Part | Need | Machines |
|---|---|---|
| Three voters | [The last table](time-table.md) had 8 cores each | 3 of 8 cores and 32 GB |
| 2,016 client processes for the first question, and 420 with larger heaps for the others | [228 GB and 70 cores](separate-hosts.md) | 14 of the same |
| `bench check`, beside the next run | Up to 18 GB | 1 of the same |

That is 144 cores, once, for at most an hour.
