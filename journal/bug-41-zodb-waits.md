# Bug 41: three long waits in ZODB

**Found by** an independent model-written test of the ZODB storage.

## Fixed: the reply timeout never fired under a periodic signal

**Cause.** The timeout was `SO_RCVTIMEO`, which starts again when Python repeats `recv` after a signal.

**Fix.** The socket uses Python's timeout, which keeps its deadline. **Cost:** two `poll` calls a request.

**Test.** `test_interruptions.py`: `test_periodic_signal_does_not_extend_the_reply_timeout`.

## Open: two databases deadlock for 10 s after a lost vote

`tpc_finish` votes again in the first database while it holds its vote in the second, against the order of
`sortKey`. A timeout ends the wait, and one transaction gets an error. No fix was built. Releasing the
second vote would let the first database commit and the second then conflict, and revoking the competitor's
vote would break its promise in the same way. Repeating all votes in order needs a finish that does not
vote by itself, which the Java client lacks.

**Test.** `test_known_issues.py`: `test_lost_vote_does_not_deadlock_two_databases`.

## Open for votes of 2 MiB or more: a writer starves behind slow read checks

The primary refuses a vote that has waited for half of `commit.vote_timeout` when it gets its locks, because
its client may be gone, and the repeated vote queues last. With the fix of bug 40, a smaller vote is
repeated while it waits, and keeps its position. Larger ones are exempt, because each repetition is an upload.

**Test.** `test_known_issues.py`: `test_writer_that_waits_for_a_slow_reader_keeps_its_position`.
