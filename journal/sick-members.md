# Members that are alive but sick

## The problem

A dead server cost about a second, and a sick one could stop the cluster. Raft's only test of a server is whether its
messages arrive. [docs/replication.md](../docs/replication.md#sick-members) has the resulting rules.

| Sickness | What happened | Rule |
|---|---|---|
| The primary's client port is blocked | No reads or commits anywhere | Followers report whether their barriers complete; a majority's complaint ends the term |
| Links of 800 kB/s, one commit of 4 MiB | 20 elections, never saved | Part of a message is a heartbeat. Saved after 6 s |
| One standby is nearly full | Every commit refused | Only a majority needs room |
| One log pipe is full | No failover | Standard error has a queue of 1 MiB |
| A server that is copying the store is elected | It logged an epoch from its empty state, and every other server stopped at that entry for good | The log does not report such a leader to its server |
| One disk is slow, or one link loses packets | A third of the clients waited for that server | It advises them to move |

## Options

**The blocked port.** Forwarding commits over the peer port would hide the fault from standbys, and leave the primary's
own clients without a server. A flag for "my link to the primary is down" would see one cause. Whether a server's barriers
complete is already known, and covers every cause.

**Rotation.** If all servers block each other, each new primary is deposed in turn, which is worse than one primary that
serves alone. Disks can be compared, since every server writes the same entries. Links cannot: the followers send each
other nothing, and idle links would always look better than the leader's. So a handover for a link is a trial, and the
suspects are limited to a minority.

**The elected copying server.** Refusing its candidacy is simpler, but it may have the only complete log, and then nobody
could be elected. It leads, replicates and hands over.

**Moving clients.** Draining refuses clients, including those that have one address. A rule in the client alone cannot tell
one slow server from an overloaded cluster. The leader can, so it decides, and the client is only advised.

## Wrong guesses

- Counting part of a message as a heartbeat made one case worse: a primary with a thin link now kept its role while no
  client got a lease. The simulation found it in 5 of 4,283 runs. The leader now times small messages.
- Timing did not notice 5% packet loss. TCP repairs most losses in a round trip, and one connection stalls for 200 ms too
  rarely to confirm anything, while 1% of the commits meet a stall on some connection. The kernel's count of
  retransmissions notices it in three checks. On loopback, a machine with a load of 49 on 32 cores retransmitted 28 of
  100,000 segments needlessly, hence the minimum of three.
- Comparing indexes between checks missed a primary that applied each entry about 0.6 s late (7 of 41,767 runs had this
  or a related cause). Entries are now timed.
- MicroRaft's transfer gives up after one election timeout, which a leader with a backlog cannot meet. Ours lasts while the target advances.
- A client's timeouts grew with each failed attempt, whatever the server. With two silent servers of five it stayed without a lease for over 8 s.

## Measurements

Three servers and a client machine, each a virtual machine of 4 cores, joined by tunnels with a round trip of at least 2 ms.
24 clients made 1,000 edits a second in an open loop, each to a counter in an object of 3,000 bytes that its writer
checked. No edit failed or saw a wrong value. Each row is **one run**, and gives the p99 in ms of the edits due in each second,
starting with the second of the fault. Without a fault it was mostly 15 to 30, with single seconds of up to 165.

| Fault | Code | Per second | Afterwards |
|---|---|---|---|
| Primary's disk at 20 operations a second | Handover only | 717, 500, 1697, 1175, 275 | 20 to 77 |
| The same | Clients move too | 636, 507 | 14 to 63 |
| Standby's disk at 20 operations a second | Clients move too | 34, 90 | 23 to 53 |
| Primary loses 5% of the packets that it sends | Timing only | 192, 220, 141 | 191 to 625, no handover |
| The same | Retransmissions too | 493, 213, 106 | 17 to 24 |
| Standby loses 5% | Retransmissions too | 51 | 17 to 32 |
| Primary's disk filled to the last byte | | 84 | 12 to 33 |

The lossy primary's fault began in the middle of its first second, so it lasted about 2 to 2.5 s.

## Left open

A primary whose links have less bandwidth than the load needs keeps its role. A large commit looks the same, and a
handover would restart that commit.
