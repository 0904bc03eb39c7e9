# Bug 982: overload collapsed, and moved clients to the most loaded server

- **Found by:** `bench overload`, and the [time table](../time-table.md) on separate machines, both run by a model.
- **Symptom:** After 60 s at 12x, goodput was 57% of the peak, and the backlog took 8.6 s to drain. On separate machines commits fell from 3,550 to 328 a second, one server got all
  400 clients, and the primary changed four times.
- **Cause:** Nothing bounded a client's running transactions. And the health checks took delays that the primary's own load caused for faults of a standby or of the primary.
- **Fix:** A client delays new transactions while its queue of loads, or the JVM's queue of virtual threads, keeps growing. A delay that a majority shares degrades no follower, and an apply lag that follows
  the role does not rotate it. **On 32 cores the goodput still decays.** Clients return to their preferred server within seconds. [overload-control.md](../overload-control.md) has the options, the figures and what remains.
- **Still open:** On 32 cores, 60 s at 12x left 62% of the peak, and the backlog took 10.8 s. [The clients' heap was full](../long-runs-0.5.md#overload-fills-the-clients-heap). The case is `known-bugs/cases/overload_drains_slowly.sh`.
- **Cost:** A transaction under overload waits before it starts, without a timeout. The check on the fast path was not timed by itself.
- **Tests:** `OverloadedLeaderTest`, `OverloadLimiterTest`, `OverloadedClientTest`, and `RebalanceTest.clientTriesItsPreferredServerEveryFewSecondsAfterLeavingIt`.
