# Bug 41: three long waits in ZODB

**Found by** an independent model-written test of the ZODB storage.

## The reply timeout never fired under a periodic signal

**Cause.** The timeout was `SO_RCVTIMEO`, which starts again when Python repeats `recv` after a signal.

**Fix.** The socket uses Python's timeout, which keeps its deadline. **Cost:** two `poll` calls a request.

**Test.** `test_interruptions.py`: `test_periodic_signal_does_not_extend_the_reply_timeout`.

## Two databases deadlocked for 10 s after a lost vote

**Cause.** `tpc_finish` voted again in the first database while it held its vote in the second, against the order of `sortKey`.

**Fix.** A transaction in `tpc_vote` waits while it holds only earlier databases, and one in `tpc_finish` while it holds only later ones.
So every cycle includes one that is still voting, and that one can abort safely. If its vote has no reply for 1 s, it aborts its earlier
votes. Once it is granted, it aborts that vote too, and repeats all in order with twice the timeout. `tpc_finish` releases nothing.
The call stack identifies the transaction, since ZODB gives each storage its own metadata object.

**Failed first.** The finishing transaction released its later votes after 1 s. That caused a partial commit that 0.2 did not have: a third
resource had committed, the repeated vote waited 2 s for a vote that was then aborted, and a competitor wrote the second database.
`tpc_finish` raised `FinishFailedError` and saved neither database.

**Rejected without a try.** Keeping the granted vote while the earlier ones are repeated takes locks out of order, so two voting
transactions could deadlock. With a constant timeout, a queue of over 1 s would starve the transaction.

**Cost.** A deadlock lasts 1 s. A vote that is only slow also releases the earlier ones, which can then raise an ordinary `ConflictError`.
A cycle through another kind of resource, such as a `FileStorage`, or through a voter that is a Java program or runs 0.2, still ends with the timeout.

**Tests.** `test_lock_order.py`, and the tests of `finishIfHeld` in `HeldVoteTest`.

## A writer starved behind slow read checks

**Cause.** The primary refused a vote that had waited for half of `commit.vote_timeout` when it got its locks, because its client
might be gone, and the repeated vote queued last.

**Fix.** The client renews a waiting vote of any size, and the time counts from the last renewal. See
[bug 40](bug-40-votes-block-unrelated-commits.md) for the cost.

**Test.** `LockWaitTest.renewedVoteKeepsItsPosition`.
