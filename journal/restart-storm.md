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
| Hold the hellos until there is a quorum | Not built: all clients would gather on the first server that listens |
| Throttle handshakes while there is no quorum | Not built: on their own pool they delay nobody, and they warm the JIT compiler |
| **No probe for a late pong in the 10 s after an outage** | Kept. A server that is paused in that time costs 1.1 s instead of 0.6 |
| **Load Netty's libraries and Jackson beside the start** | Kept. From the launch until the port listens: 1.34 to 1.65 s before, 1.14 to 1.46 s after, in eight alternating starts each on a busy host |
