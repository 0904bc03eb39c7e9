# Two round trips for each update of a hot object

## Problem

On separate machines the hot node took 48 of its 50 updates a second at a round trip of 3.8 ms, and 35 at 5.2 ms
([time table](time-table.md), [bug 981](bugs/bug-981-hot-node-refuses-updates.md)). Each update must read the previous one, so they are serial. Counted in
one-way delays, with the primary P and a client C of a standby S:

| Step | Before | Now |
|---|---|---|
| P logs the commit, and S learns that it is committed | P → S → P → S: 3 | P → S: 1 |
| C gets the invalidation, the bytes and the grant | S → C: 1 | 1 |
| C's vote reaches P | C → S → P: 2 | 2 |
| Round trips | 3 | 2 |

A client of the primary needs 2 in both designs. Two is the least, unless a body may read an uncommitted version.

## Options

| Option | Round trips through a standby | Verdict |
|---|---|---|
| A reserved attempt uses a second connection, to the primary | 2.5 | Not built. The snapshot still comes through the standby. Taking it from the primary too would give a client two invalidation streams |
| A client whose reservations wait moves to the primary | 2 | Not built. In `vandel` all 400 clients update the node, so all would move |
| The next holder reads the uncommitted version | 1 or 2 | A body would see a commit that may never be saved |
| **A follower commits by itself, and the grant is sent early** | 2 | Chosen. It needs no change of the client, so clients of 0.4 gain too |

Neither half shortens the cycle alone: an early grant waits at the standby for the commit, and an early commit for the grant.

**Commits by followers** (`FollowerCommit`). Each `Append` carries the leader's durable index, if the leader and that follower
are a majority: three committed voters, a verified leader, and a commit in its term. A verified follower commits up to the lower of that index and its own. The
leader sends an extra message for it only on links with a round trip of 0.5 ms or more, so a cluster on one machine sends no more
messages than before. Release 0.4 ignores the field.

**Early grants** (`LockTable.markLogged`). A reservation passes a commit that is in the log, and its grant names that commit's TID, behind which
the client's server orders it. The holder's vote still waits for the lock, so validation is unchanged. No grant is early if a
fence may void the commit, since its TID would then never arrive.

**One lost vote instead of two.** A `Conflict` says whether one of its objects is reserved. `run` then reserves at once, because
a plain retry would wait for that reservation and lose.

## Wrong guesses

- **A waiting vote fails when a writer passes it, so reservations may always pass.** An addition to a counter does not fail, and a
  large vote is not decoded while it waits, so it cannot be rejected early. A chain of early grants would starve both. A vote
  that is still waiting after one commit now stops the passing.
- **The follower's step is the leader's, without the condition that the leader still runs.** Spin found two violations in
  `rejoin.pml`. In one, a former leader counted itself twice. In the other, a server returned to an old disk, and accepted the append of a leader that
  had ended two terms before. Neither can happen, because a leader sends only to another member's process that has answered its hello. The model now says so, and
  `RELAYED_COMMIT` shows the violation without that.
- **A mutation that commits entries of earlier terms would violate the model.** It does not within three terms and two entries, so it is not among the checks.

Seed 785 of the simulation then reported no progress after healing, with five voters. The simulated network had kept the rate of a slow link, 4 KB/s or more, for
all bytes that were queued before the link recovered, and those took 40 s. They now arrive when it recovers. The timeout and the seeds are unchanged.

| Search with commits by followers | Result |
|---|---|
| `rejoin.pml`, the seven standard searches with three voters | Safe; 0.5 to 22 million states |
| The same with `UNVERIFIED_COMMIT`; with `RELAYED_COMMIT` | Violated after 22,078; 2.7 million states |
| `membership.pml`, the five standard searches | Safe; 0.7 to 17 million states |

## Results

`tidemark bench contention --round-trip 100ms --duration 20s`, with 12 clients and three servers on four cores of a busy host, one run each. At that delay only round trips count.

| | Updates a second | Round trips each | Attempts each |
|---|---|---|---|
| Before (c92ded15) | 3.5 | 2.9 | 2.93 |
| After | 4.8 | 2.1 | 2.08 |

The attempts are the gain of the flag in `Conflict`, and the round trips that of the other two changes.

## What remains

- With five voters, or through a read replica, an update still takes three round trips.
- Two round trips and two serial log writes must stay below 20 ms on average for 50 updates a second. Beyond that, only an operation that
  the server evaluates helps, such as a counter.
