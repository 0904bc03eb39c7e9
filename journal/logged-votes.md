# Logged votes

## Problem

A ZODB transaction with several resources commits them one after another. If its vote was lost in between, with the agent or the primary, a waiting
writer got the locks, and `tpc_finish` failed after another resource had committed ([bug 1252](bugs/bug-1252-competitor-overtakes-lost-vote.md)).
[No design](bugs/bug-41-zodb-waits.md) prevents that for an agent that stays away. But an ordinary restart or failover was enough.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| A new primary first accepts only repeated votes, as NFS does with locks | Every failover would stop all commits for the slowest agent, and an agent's restart is not covered |
| Log the whole vote, so that any client can finish it | It logs each commit twice, or needs a commit in two steps in the store and in backups. The worker has the writes anyway |
| Log every two-phase vote | Every ZODB commit has two phases, and most have one resource, which loses nothing with its vote |
| **Log only the locks, for a transaction with several resources** | Chosen. The repeated vote is validated as before, so a fault in this code can delay a commit, and cannot save a wrong one |

## Decisions

- **The worker chooses the ID.** It must fence its commit ID before it votes again, since its finish may have been sent. So that ID cannot name the locks.
- **A tagged field asks for it.** Servers of 0.4 ignore it, and the primary logs nothing below format level 4.
- **Only an abort, a conflict, the commit and the limit of 60 s release the locks.** Every other end of the vote leaves them for 15 s: the worker's 10 s
  for an absent agent, and the 3.3 s for which a new agent may wait to claim the vote's OIDs. A stopping agent therefore does not abort a logged vote, nor does
  `finishIfHeld` cancel its repetition.
- **The commit's apply removes its locks.** A saved commit needs no third entry, and a failover right after it blocks nobody.
- **A later vote with the same ID ends the earlier one.** A killed agent's vote can still be granted when its successor's arrives.
- **The lock table's priority is a bit.** It was an added `Long.MIN_VALUE`, which a second replacement would have cancelled.

## Cost

One connection and a second resource that does nothing, one server, three cores of a host with a load of 66. A commit writes five objects of 1 KB;
1,500 commits in each run, alternately.

| | Not logged | Logged |
|---|---|---|
| Median latency, ms | 2.03, 1.67, 1.76 | 2.46, 2.10, 2.21 |
| CPU time of the server for each commit, µs | 1,400, 520, 860 | 1,387, 773, 867 |

The locks are held for that much longer, too. A transaction with one resource sends the same bytes as before. If a host dies while one of its workers holds a
logged vote, the writers of those objects wait for 17 s instead of 2 s, and ZODB's get `UnavailableError` after 10 s.

The simulation's fixed seeds also passed once with every two-phase vote logged. It does not repeat votes under a new commit ID; `LoggedVoteTest` does.

## Renewal

A repetition can take longer than the 15 s although its worker is back: it [waits for the agent's heap](bugs/bug-1340-waiting-competitor-blocks-a-repeated-vote.md), or
[uploads its blobs again](bugs/bug-1341-chunked-small-blobs-lose-a-logged-vote.md). Only the chosen option was built.

| Option | Verdict |
|---|---|
| A priority at each place where it can wait | Bug 1311 got one, and bug 1340 followed. It does nothing for uploads |
| A longer timeout | A dead host would block its objects for that long |
| A small vote takes over the locks first | The agent's client repeats a vote that was ended, so the two would take the locks from each other |
| **An outcome query for the lost vote restarts the timeout** | Chosen. The worker sends one anyway, and no message changes. Servers of 0.4 only answer it |

A thread of the worker sends the query once a second during a repetition, since the caller's own thread is blocked. A repetition of under a second sends none. Each
query takes one round through the cluster. The locks end 15 s after the last one, and 60 s after the loss at the latest, like a granted vote. Other commits are unchanged.
Further threads renew the locks in [later databases](bugs/bug-1491-repetition-lets-later-locks-expire.md), and an abort
[releases them](bugs/bug-1493-abort-leaves-logged-locks.md).

## What remains

- The locks are lost if the worker is [not back within 15 s](bugs/bug-1380-lost-vote-outlasts-its-locks.md), or its repetition ends over 60 s after the loss.
- The agent's own repetition [renews nothing](bugs/bug-1490-agent-repetition-renews-no-locks.md).
- If a repetition is itself lost after it has taken over the locks, but before its reply, the worker does not know its commit ID and cannot renew them.
- A vote of [over 16,384 contended locks](bugs/bug-1381-large-vote-is-not-logged.md) is not logged, nor one beyond 65,536 in all.
- Java's `vote()` is not logged. Its client repeats a lost vote at once, but a competitor can be faster.
