# Bug 41: three long waits in ZODB

**Found by** an independent model-written test of the ZODB storage.

## The reply timeout never fired under a periodic signal

**Cause.** The timeout was `SO_RCVTIMEO`, which starts again when Python repeats `recv` after a signal.

**Fix.** The socket uses Python's timeout, which keeps its deadline. **Cost:** two `poll` calls a request.

**Test.** `test_interruptions.py`: `test_periodic_signal_does_not_extend_the_reply_timeout`.

## Two databases deadlocked for 10 s after a lost vote

**Cause.** `tpc_finish` voted again in the first database while it held its vote in the second, against the order of `sortKey`.

**Fix.** While a later vote is held, the storage finishes with `FINISH_IF_HELD`, which never waits for locks, and repeats a lost vote
itself. If that has no reply for 1 s, it aborts the later votes. It repeats them in order before it finishes anything, so a conflict in
any of them saves none. The call stack identifies the transaction, since ZODB gives each storage its own metadata object.

**Rejected without a try.** Aborting the later votes at once exposes them to conflicts when nothing is blocked. Revoking the competitor's
vote moves the failure to a transaction that lost nothing.

**Cost.** A deadlock lasts 1 s. A repeated vote that is only slow also releases the later ones. The lock of another kind of resource,
such as a `FileStorage`, cannot be released, and a cycle through it still ends with the timeout.

The release can cause a partial commit that 0.2 did not have. In a reproduction, a third resource had committed, the repeated vote
waited 2 s for a vote that was then aborted, and a competitor wrote the second database. `tpc_finish` raised `FinishFailedError` and saved
neither database; 0.2 saved both.

**Tried and undone (e3784702).** Every lock cycle also includes a transaction that is still in `tpc_vote`, and can abort safely. So that one
released its earlier votes after 1 s, and `tpc_finish` released nothing. That fixed the reproduction, but an independent model-written test
of the change found a worse case: the repeated vote queues behind every waiting voter, and each of them deadlocks for its own second.
With 40 writers, 7 of 8 server restarts ended in `FinishFailedError` without any conflict, against 0 of 4 before.

**Tried and left out: that design with a priority for repeated votes.** In a prototype, a label marked such a vote, and the lock table put it
before every waiter. The expected failure passed, and none of 4 restarts with 40 writers ended in `FinishFailedError`. Two other cases became worse
(two runs each, on a busy host):

| Case | Now | Prototype |
|---|---|---|
| The competitor does not release its first vote, like the storage of 0.2 | Both are saved | `FinishFailedError` without any conflict |
| No fault: for 30 s, 4 writers of both databases beside one that holds each vote in the second for 1.2 s | 26 and 27 commits, the longest 6.7 s | 16 and 18 commits, the longest 18.1 s |

A priority does not displace a holder, so the first case is a new partial commit. Repeating the vote after its timeout might avoid it, and was not
tried. The second follows from the design: a voter cannot tell a deadlock from a queue. The priority would also change the client and agent protocols.

**Tried and left out: a signal through the database** (`experiments/lock-wait-signal/storage.patch`, at 92443ad0). A transaction that waits in a
later database rewrites the storage's state object in each earlier one, once a second. A repeated vote releases its later votes only when it sees that
object change, which tells a holder that waits elsewhere from one that is slow. A worker of 0.4, or a cycle through another kind of resource, gives no
signal, so it still releases them after 7 s, before its own vote times out.

| Case (one run each) | Now | Prototype |
|---|---|---|
| The holder of the first database aborts after 5 s | `FinishFailedError` | Both are saved |
| After 9 s | Not run; it releases after 1 s | `FinishFailedError` |
| The four passing tests of `test_lock_order.py` | Pass | Pass |

It moves the limit from 1 s to 7 s, and does not help when the deadlock is real or the first database conflicts. For that, every slow vote across
databases would commit once a second without any fault, to an object that mounts and packs write too. Votes that outlive their agent were not tried.

**Fixed: finishing the later votes.** All those tries chose between keeping and releasing the later votes, which cannot be decided: the
replies are the same whether the holder waits for one of them or is only slow. But a third way ends their locks too. Once another resource
has committed, the transaction's outcome is decided, so after 1 s it finishes the later databases, and then waits for the first with no
lock held. A competitor is still voting, and gets an ordinary conflict. While no resource has committed, it releases them as before, because
a conflict then saves nothing at all. The call stack tells which case it is, and [an unknown resource counts as committed](bug-1183-lost-vote-after-one-phase-resource.md). A repeated vote is also sent again after the agent's timeout,
for up to 60 s, if the cluster answers: a holder of 15 s had ended it without any conflict.

**Cost.** If the first database then does conflict, the later ones are saved beside the earlier resource. Before, only that resource was.

**What no design prevents.** A commit that really conflicts while a vote is lost still gives `FinishFailedError`, with one database or
several. The primary cannot tell a dead agent from a slow one. Either it keeps that agent's locks without a limit, and one dead host blocks
their objects for good, or it drops them at some time, after which a competitor may commit. [Logged votes](../logged-votes.md) move that time past a
failover or an agent's restart, and do not remove it.

**Tests.** `test_lock_order.py`, and the tests of `finishIfHeld` in `HeldVoteTest`.

## A writer starved behind slow read checks

**Cause.** The primary refused a vote that had waited for half of `commit.vote_timeout` when it got its locks, because its client
might be gone, and the repeated vote queued last.

**Fix.** The client renews a waiting vote of any size, and the time counts from the last renewal. See
[bug 40](bug-40-votes-block-unrelated-commits.md) for the cost.

**Test.** `LockWaitTest.renewedVoteKeepsItsPosition`.
