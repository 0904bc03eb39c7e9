# Rejoining with an empty, old or damaged disk

## Problem

A and C commit entries while B is down. Both stop, C is restored from an old copy, and B and C start.
They are a majority, elect one of themselves, and the entries are gone. In a trial before this design,
unmodified Ratis and SOFAJRaft each lost all 300 acknowledged entries that way. MicroRaft has the same
assumption, and also never sends a follower entries below what it once acknowledged.

## Options

| Option | Verdict |
|---|---|
| Ignore votes from empty logs | Does not cover old logs |
| Give each disk a new member ID | A restored copy has the same ID |
| Always verify after a start | Safe, but with one server down, a crash of a second process stops commits until the third returns |
| Verify unless a marker in memory proves the disk | Chosen |

The marker holds two write counters and a random incarnation, not the term, vote and index. Counters
only rise, so "the disk has every counted write" is one comparison even when the log was truncated or
the process died between a write and the marker. The incarnation changes at each unverified start and
tells two histories of one disk apart. An update is one `pwrite` to a tmpfs per log write.

The leader remembers the index of the barrier for a nonce, and reports when it is committed. The follower
does not look for its nonce in the entry, since one that catches up by a store copy would never see it.

## Rules that looked safe and were not

The first two came up while writing the gate; the model finds a violation for each of the three.

1. **An unverified candidate with a majority of verified voters.** Its log is complete, so it seemed
   fit to lead. But it may have forgotten a vote in a higher term. With five voters, that other
   candidate can still win with the old vote, after the new leader has committed an entry.
2. **An election by every voter, with any nonce.** X votes for C in term 1, and the reply is delayed. X
   then wins term 2 with V, and they commit. V is wiped, receives C's old request and grants it. C now
   has every vote and lacks the entry. So a nonce counts only if C had seen it, in the pre-vote, before
   its candidacy began.
3. **Verified on holding the leader's new entry, before it is committed.** The leader may be deposed.

Two more cases lie outside the model:

- MicroRaft grants a repeated vote request without comparing logs. A leader that is rolled back could
  win its old term again and write other entries at the same indexes. `Elections` drops the repeat; the
  model assumes that.
- A server that catches up from an empty disk may pass through a membership in which it was the only
  voter, and the library would make it leader without a message. An unverified server's heartbeat task
  is held in that state.

A new voter joins as a read replica first. Otherwise growing from one voter to two would deadlock: the
membership entry needs the new voter, whose barrier must commit without it.

`bootstrap` does not make a server verified, since a backup taken right after `init` would restore that
flag. The cost is that a new cluster needs all of its voters for its first election.

## Model

`models/rejoin.pml`, checked with Spin 6.5.2 by `models/check-rejoin.sh`. It stores no messages: a
candidacy keeps its request and its log, and a server may act on them at any later time. Spin has no
symmetry reduction, so a server's state names no other server and the servers are sorted after each
step.

A loss is a restart with any older disk; a reboot is one with an intact but unproven disk. A move is a
loss or reboot that leaves the disk and its marker on the old machine, to which the server may return once
for each move. Entries is the longest log.

| Voters | Candidacies | Terms | Entries | Losses | Reboots | Moves | Rule | Result |
|---|---|---|---|---|---|---|---|---|
| 3 | 3 | 3 | 2 | 2 | 1 | 0 | Whole | Safe, 11.0 million states |
| 5 | 3 | 2 | 2 | 1 | 0 | 0 | Whole | Safe, 5.5 million |
| 3 | 3 | 3 | 2 | 0 | 1 | 1 | Whole | Safe, 1.2 million |
| 3 | 3 | 3 | 1 | 0 | 2 | 2 | Whole | Safe, 2.6 million |
| 5 | 2 | 2 | 2 | 1 | 0 | 1 | Whole | Safe, 1.9 million |
| 3 | 3 | 3 | 2 | 2 | 1 | 0 | None | Violated after 10,352 states |
| 3 | 3 | 3 | 2 | 2 | 1 | 0 | Barrier need not commit | Violated after 22,216 |
| 3 | 3 | 3 | 2 | 2 | 1 | 0 | Any nonce | Violated after 1,612,046 |
| 5 | 3 | 2 | 2 | 1 | 0 | 0 | None | Violated after 85,823 |
| 5 | 3 | 2 | 2 | 1 | 0 | 0 | Unverified candidate | Violated after 204,065 |
| 3 | 3 | 3 | 2 | 0 | 1 | 1 | No fence | Violated after 56,977 |
| 3 | 3 | 3 | 2 | 0 | 1 | 1 | No fence before a vote | Violated after 60,177 |
| 3 | 3 | 3 | 2 | 0 | 1 | 1 | No fence before an append | Violated after 56,937 |
| 3 | 3 | 3 | 2 | 0 | 1 | 1 | Voters stay verified in an election by every voter | Violated after 322,573 |
| 3 | 3 | 3 | 1 | 0 | 2 | 2 | Any process takes the assigned nonce | Violated after 611,074 |

The script runs those in 6.5 minutes on a busy 8-core VM, as long as it took without the fence. To keep that time, the
first of the following searches left it. Give their bounds as arguments, such as `-DMOVES=2 -DLOSSES=0 -DREBOOTS=2`.

| Voters | Candidacies | Terms | Entries | Losses | Reboots | Moves | Rule | Result |
|---|---|---|---|---|---|---|---|---|
| 5 | 2 | 2 | 2 | 2 | 0 | 0 | Whole | Safe, 13.9 million states, 4 min |
| 3 | 3 | 3 | 2 | 1 | 1 | 1 | Whole | Safe, 32.2 million, 5 min |
| 3 | 3 | 3 | 3 | 0 | 1 | 1, two returns | Whole | Safe, 8.8 million, 1 min |
| 3 | 3 | 3 | 2 | 0 | 2 | 2 | Whole | Safe, 24.5 million, 3 min |
| 3 | 3 | 3 | 1 | 1 | 1 | 2 | Whole | Safe, 5.8 million, 1 min |
| 5 | 2 | 2 | 2 | 0 | 2 | 2 | Whole | Safe, 47.9 million, 9 min |
| 5 | 2 | 2 | 2 | 1 | 0 | 1 | No fence | Violated after 1,226,382 |

The first version did not finish for five voters in 11 minutes. It kept votes and acknowledgments that
could no longer matter; clearing them was enough for the bounds above. Five voters with both three
candidacies and two losses were not searched to the end.

Not modelled: membership changes, the marker's counters, `trust-disk`, mixed versions, store copies and the
leader's entries that are not yet durable. The bounds are small.

## Tests of the real log

`RejoinTest` scripts the scenarios, and `RandomFaultTest` runs 40 seeded faults per seed: partitions
that deliver their bytes late, restarts, reboots, and rollbacks of a minority. With the rule switched
off, 6 of the 20 scripted cases failed, but only 1 of 20 random seeds did: the loss needs three faults
in the right order. So the scripts and the model carry the weight, and the random test mainly covers
recovery. With the rule, all 100 seeds tried passed (100 to 119, 200 to 219, and so on to 519).

## A disk from before the cluster grew

A is a single server, its disk is copied, the cluster grows to A, B and C, and A starts on the copy. It
verified itself, led alone and took commits. Its term could equal the real primary's, so that the two logs
had different entries at one index and term, which Raft's log matching cannot detect afterwards.

The copy is byte for byte the disk of a single server that has rebooted, which must start without anyone's
help. So no rule on the disk alone can work, and any protection is a witness outside it.

| Option | Verdict |
|---|---|
| Refuse every unproven sole voter | Stops single servers after each reboot |
| Refuse if the marker shows any rollback | Also refuses a single server's deliberate restore, and a reboot clears it |
| Wait for the `[[members]]` of the configuration | `member add` does not update them, and a stale list would block a cluster that has shrunk |
| Treat any request of a non-member as proof | A removed voter that still runs sends pre-votes forever |
| Compare the peer's log with the log at the start | Lost at the second restart, after the server has appended its own entries |
| Compare the index of the last committed membership | Chosen |

Every membership after a sole voter's own needs that voter's durable log, so a higher committed index proves
a rollback, and leading alone does not change the server's own index. The index is in the marker, in a file
beside the configuration, and in each hello. The verdict is saved in the log's state, because an unproven
start deletes the marker. The cost is 2 s at a single server's start after a reboot, and nothing after a
process restart.

That left the case without any witness: both directories rolled back, a reboot, and no contact for
2 s, because the others are down, cut off, or have removed A. A longer wait would only move the bound.
Such a server stops at its first contact and never rejoins with that log. `SoleVoterGuardTest` has a case for
each witness alone, and for the two false alarms: removed voters that still run, and `trust-disk`.

### Clients as witnesses

The likeliest form of that case is a site that comes back with A first. A running client then failed for good with
`HistoryDivergedException`, and a restarted one discarded its cache and committed on A, although both knew better.

| Option | Verdict |
|---|---|
| Stop a sole voter at any cache of an unknown history | Also stops a single server's deliberate rollback, and a survivor after `member recover` |
| Clients refuse a server whose membership omits their other addresses | A stale list would block a cluster that has shrunk |
| Send the membership's index in pongs, and store it in the cache | Changes the protocol and the cache format, and older clients are no witnesses |
| Put the index into the epoch's ID | Chosen: every client already stores that ID and sends it in its hello |

The primary starts an epoch after each membership change, at a moment when no large commit is half logged. The ID
holds a 24-bit tag, the index, the term and 40 random bits. Randomness only has to separate forks with the same
term and index. A hello with a later index is refused, so the client keeps its cache and tries the other servers,
and counts like a member's hello: within the 2 s the server waits and rejoins, and later it stops. Three false alarms
had to be excluded:

- A restore keeps the database ID and starts its indexes again, so the tag depends on the restore's TID.
- `member recover` and `trust-disk` abandon a later membership on purpose. Both raise the term by 1,000 in that
  case, and a hello from over 500 terms ago is ignored.
- The ID is not authenticated, so only clients that may write count. They could destroy the data anyway.

**What no server can close.** Take two executions. In one, A is a single server and reboots. In the other, the cluster grew
and A was rolled back as a whole. Until a message arrives from a process that saw the growth, A's disk, memory and
input are the same in both, so it acts the same in both, and in the first it must serve. The same holds for a machine
that A left while it was the only voter, whose marker also spares it the 2 s.

### The address list as a witness

That argument was first taken to mean that new clients must lose their commits. It is right about the server, but a new
client differs between the two executions: in the second, it is configured with A, B and C. The table above had
rejected that evidence for its false alarms, which a narrower rule avoids.

| Option | Verdict |
|---|---|
| Always refuse a sole member when other addresses are configured | Breaks working programs that list a dead address |
| Ask the other addresses for a later membership | They are down, or they would have dialled A |
| Wait longer the older the log's last write is | Only moves the bound, and delays a single server that was switched off for long |
| Send the list in the hello | Changes the protocol, and lets one mistyped list stop a server |
| Refuse only a server that has the membership of `init` and has restarted without proof | Chosen |

The server saves that fact in its `state` file, since its next start has a valid marker, and sets one bit of its epoch
IDs. A client that gets a verdict other than `RESUME` sees the current epoch's ID, so the protocol is unchanged. It accepts
the server once every configured address has answered with that ID, which covers aliases, proxies and a single address
without a further connection. A shrunk, recovered or restored cluster has another membership index, so stale lists keep
working there. Clients with a cache of the server's history are exempt, so an application returns unattended after a
power loss whatever its list holds. Without the check, the new client in `MembershipTest` is served by the rolled-back founder.

The cost: after a single server's first reboot, a client without a cache is refused while one of its addresses is dead.

The server still takes commits from a client that has only A's address, a cache from no later than the image, or an
older version. It takes them from any new client if the image is from before A's first start, or after a restore or membership
change. Only an operator's confirmation after every start of a single server, or an external service, would close those.

### Reading the commits of a diverged server

The error said only to move the data aside. `trust-disk` is the wrong way to open it: the log may name read replicas that
are now voters of the real cluster, and the server would dial them. `member recover` replaces the membership with the
configuration's own address, so the server dials nobody. A test with real processes then found three gaps:

- `recover` refused a directory without a checkpoint, which an image from before the first start leaves if the
  server is stopped within 5 s. It now accepts a diverged log.
- No command listed commits. `tidemark changes` does.
- With `[[members]]` copied from the added server, which has `voter = false` there, the emptied founder reported a damaged
  log and advised `recover`. The message now names the other cause.

## An old disk with a valid marker

X moves to another machine and rejoins there. It commits with A while B is down. Both stop, and X's old machine,
which never rebooted, starts beside B. Its marker proves its disk, so the two elect a leader without those commits.
Five of the six cases in `DiskFenceTest` failed before the change; the sixth guards `trust-disk`.

| Option | Verdict |
|---|---|
| Markers expire | No time is safe, and a short one blocks elections after ordinary restarts. They do expire now, for [another reason](bugs/bug-51-second-cluster.md#expiring-markers) |
| A new member ID for each disk | Turns each reboot into a membership change, since a reboot cannot be told from a move |
| Peers store the incarnation from each hello | Followers do not talk to each other, and a wiped peer forgets it |
| Peers discount replies that name an older incarnation | Needs a second way to rejoin, for a server that believes it is verified |
| The log names each rejoin's nonce, and a server that meets another one for itself becomes unverified | Chosen |

The barrier carries the nonce, and commit points carry the last one of each member, through purges and manifests.
The barrier was committed without X, so every quorum with the old X includes a voter that holds it. That voter refuses
the old X as a candidate, and every candidate that it accepts holds the barrier and names the nonce in its request.
A leader sends the barrier before any entry that X's acknowledgment could commit. The check precedes the write and
the reply, so a disk with a marker always holds its own nonce as the last one, and the state file needs no new field.

Three things were wrong in the first design:

1. **An election by every voter commits no barrier.** B could vote, never receive an entry, stay verified, and later
   elect the old X. Waiting for B to hold the barrier would stop the cluster for the length of B's store copy. Instead
   a verified voter gives up its verification with such a vote, so that every verified voter holds the barrier. The
   candidate supplies that voter's nonce, since one of the voter's own choice would look like a disk lost during the
   candidacy (rule 2 above). For the same reason the leader admits nobody before its own copy is durable.
2. **The admission's index was the next one in the log,** which a waiting command could take ahead of the barrier.
   It is now the barrier's own.
3. **`trust-disk` was undone** by a barrier for an unfinished rejoin that only the peer held. A trusted start now
   ignores other nonces until a later term has committed.

An election by every voter that fails midway now leaves them all unverified, so the next one needs them all too. An
unverified candidate could defer to a verified majority instead, but that deadlocks when only its own log holds a promotion.
The other cost is 12 bytes per member in a segment header, 24 in a vote request and 8 in its reply. Version 0.1.0
ignores them, so the fence works for rejoins of an upgraded server under an upgraded primary.

### The assigned nonce reopened rule 2

With the fence in the model, one move was safe and two were not:

1. C and then A start elections by every voter, for terms 2 and 3. A has voted for C before its own. B, on its new
   machine, votes for A.
2. B returns to its old disk, which is verified and knows neither term. It receives C's delayed request and takes the
   assigned nonce. C wins term 2, verifies B, and they commit.
3. C returns to its old disk, receives A's delayed request, and takes that nonce. A wins term 3 without the commit.

Only one server has lost data at a time, and B still holds the commit. An unverified voter's nonce shows that its
process preceded the candidacy; an assigned nonce showed nothing. So each process now has a random ID, which its
pre-vote reply carries and the request echoes. A verified voter with another ID takes a nonce of its own, and its vote
does not count. The case needs two candidacies that outlast those restarts, so in practice paused candidates. It was
not reproduced on the real log; `RejoinGateTest` covers the rule.

The search's first violation with two moves was the model's own: it counted a returned server as repaired once a
majority had elected it, and so allowed two old disks of three at once. A returned server counts as lost until it has
rejoined, although it starts verified.

### Upgrading from a version without nonces

Three servers with TLS went from commit 644f968 to this rule under checked load from old clients. The runs had a primary
of each version, a restart and a reboot of all three in the mixed state, empty disks under either primary, and an added
and a removed read replica. A single server was upgraded too. No checker found a violation, the replicas agreed, old
clients reopened their caches, and a backup begun by the old version was continued and restored.

One fault appeared. An old server that rejoined under an upgraded primary dropped the barrier's nonce from its segment
headers. After its own upgrade, the first vote request fenced its current disk. That request followed a crash of the
primary, so the cluster waited for the crashed server.

| Option | Verdict |
|---|---|
| No fence for a log without its own nonce | Leaves every upgraded disk unfenced until its first rejoin |
| The first start on an old log counts as a reboot | Repairs nothing under an old primary |
| The leader repeats a follower's nonce on each connection | The leader may have dropped it too |
| Barriers omit the nonces of old servers | Chosen: those are odd, so new ones are even |

A rarer form remains, and was reproduced: an upgraded server rejoins under an upgraded primary, and then copies the store
from an old one, whose manifest has no nonces. Making each voter the primary once triggers that fence while all are up,
so the upgrade procedure ends with that step.
A fix would have to merge nonces across a manifest, which the model does not cover. A false fence costs only time, so it stays.
