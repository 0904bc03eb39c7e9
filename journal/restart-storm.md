# The return of all clients after an outage

## The problem

After a power loss of all servers, the last of 2,016 clients with TLS [served after 19 s](separate-hosts.md), although a primary existed after 3 s (bug 983).
The guess then was cold code and the backlog. A small run showed another cause: **200 clients opened 1,336 connections**, and each cost a full handshake.
A server needs 3.1 ms for each of its first 200 handshakes and 1.5 ms later, or 4 ms with C1 alone. All of that ran on the event loops, in arrival order.

| Why a handshake was repeated or late | Effect |
|---|---|
| A server without a quorum refuses the hello, after the handshake | Each client tries all servers again within 0.3 s, so the first server to listen is saturated before the election |
| A starting server asks its peers whether it is superseded, and waits up to 2 s | It waits in that queue, and the election waits for it |
| A standby needs a connection to the primary's client port for its first barrier | It waits in that queue too, and refuses clients meanwhile. In one run the primary then handed over, because "a majority cannot use its client port" |
| A client leaves after 1.1 s of silence | The server still completes the abandoned handshake |
| Handshakes delay the pongs of served clients | After 250 ms those probe another server, with another handshake |

## Options

| Option | Verdict |
|---|---|
| **Run the handshakes' tasks on a pool** | Kept. Open connections no longer wait for them, and they use the cores that have no event loop |
| Refuse at the accept while the queue is long | Built and dropped. It also refuses the standbys, which cannot be told from clients at that point. Refused clients return at once, about 25,000 times a second in all by calculation |
| **Refuse a handshake that has waited 500 ms** | Kept. It needs no estimate of a handshake's cost, a client returns at most twice a second, and an admitted handshake ends within the client's timeout. Clients of 0.4 gain too |
| Recognize members by their IP address | Not built: it fails behind address translation, and on loopback everyone is a member |
| **Servers and administrators offer an application protocol, and go first** | Kept. The claim is unverified, so whoever can reach the port can flood the queue, as they could flood the event loops before |
| Throttle handshakes while there is no quorum | Not built: on their own pool they delay nobody, and they warm the JIT compiler |
| No probe for a late pong in the 10 s after an outage | [Undone](bugs/bug-1261-overload-rules-keep-slow-servers.md): a server that was paused in that time cost 1.1 s instead of 0.6 |
| **Load Netty's libraries and Jackson beside the start** | Kept. From the launch until the port listens: 1.34 to 1.65 s before, 1.14 to 1.46 s after, in eight alternating starts each on a busy host |
| **Measure no round trips after an outage** | Kept. The probes were the likely source of about 2,400 extra connections during the backlog |
| **Hold the hellos for a starting server's first quorum** | Kept, for its first 10 s. It was first rejected on paper, because clients would gather, and then gave most of the gain. See below |
| An ahead-of-time cache | Not built. It [saves about 1 s](failure-scenarios.md), but needs a training run for each build and JDK |

Small runs could not rank these: with all JVMs on four busy cores, the last of 200 clients served after 12 and 15 s before the pool, and 10 and 13 s with it.

## On separate machines

[2,016 client processes with TLS](separate-machines-0.5.md), in the order of the runs. Times are seconds from the servers' start until clients are verified and hold a lease.

| Code | First | Half | 90% | 99% | Last | Last first transaction | The last client's host, and its steal time in cores |
|---|---|---|---|---|---|---|---|
| c92ded15 | 5.6 | 6.8 | 7.7 | 8.3 | **9.1** | 9.5 | A, 2.4 |
| The pool, no late probes, the faster start | 4.7 | 5.8 | 6.4 | 8.3 | 10.0 | 10.4 | B, 2.9 |
| c92ded15 | 5.7 | 5.9 | 10.3 | 11.0 | **12.7** | 12.7 | B, 2.2 |
| Also hold all, and measure nothing | 4.4 | 4.6 | 5.2 | 5.3 | **5.3** | 7.5 | C, 0.2 |
| c92ded15 | 5.7 | 7.0 | 8.0 | 8.9 | **10.0** | 10.7 | D, 0.1 |
| Hold all | 4.1 | 4.2 | 4.8 | 5.0 | **6.3** | 8.3 | D, 0.1 |
| Hold all | 3.7 | 3.9 | 4.0 | 4.0 | **6.2** | 6.3 | E, 0.2 |
| Hold only clients that prefer the server | 4.7 | 5.7 | 6.4 | 7.9 | 10.8 | 10.9 | F, 1.5 |
| The same | 3.4 | 4.5 | 6.7 | 8.2 | 10.8 | 12.5 | F, 1.5 |
| Also those whose handshake took 400 ms | 4.1 | 4.6 | 5.8 | 7.6 | 10.1 | 10.5 | F, 1.4 |
| The same | 3.1 | 4.2 | 6.9 | 8.3 | 10.1 | 10.9 | F, 1.5 |
| Hold all, as a control | 3.7 | 4.2 | 5.1 | 6.1 | **9.4** | 10.0 | F, 1.3 |

**The aim, half of c92ded15's time for the last client, is missed:** the median of the four runs that hold all is 62% of it. For 90% and for 99% of the clients it is 61 and 58%.
The target of 6 s was met in one of them. Eight runs lost over a core to steal time on the last client's host, including two of c92ded15's, and the client hosts were about 80% busy before the outage.

Each run of c92ded15 showed the wait for a peer's answer: one or two servers listened over 2 s after the first. Two also had a handover of the primary.

**Holding all gathers clients** (bug 1141). With 420 clients and no TLS, about 400 were on one server in both runs, and over 300 still 6 s later, because a client moves only while it is idle.
New renders had a p99 under 500 ms after 11 s, against 5 s with c92ded15. With 2,016 clients and TLS, the pool's refusals spread them.
So a server holds a client that uses TLS or that ranks it first. That is "hold all" with TLS, and "only clients that prefer the server" without; the combination itself was not run on the machines.
One run of the latter without TLS spread the clients, but its servers started within 0.2 s, so it proves little.
[The variant with 400 ms](../experiments/costly-handshakes/changes.patch) is a patch for the transport and `SessionGroup` of b56f5fa2, and needs `Hello.preferredServer`.

## What stands in the way

1. **The slowest server's start: 2.3 to 4.1 s.** After a power loss the election needs all three voters. It then took 0.3 to 1.0 s. The start is class loading from a cold page cache.
2. **Single late clients.** In two runs one client of 2,016 came 0.8 and 1.3 s after the one before it, on a host without steal time. The cause was not found; lost packets and a grown timeout are guesses.
3. **The backlog on cold code.** A verified client's first loads wait up to 1.3 s each. The C2 compiler takes 1.3 to 1.8 cores of each server, and latency is normal after 12 to 14 s, or over 23 s with host F starved, against 16 s and more before.
4. **A few hundred clients with TLS may still gather,** since their handshakes do not overflow the pool. That was not measured.
5. **Long-absent clients.** [200 at once](fleet-on-one-machine.md) needed 86 s. They no longer meet [bug 862](bugs/bug-862-long-summary.md) while their summaries arrive, but the time was not measured again.
