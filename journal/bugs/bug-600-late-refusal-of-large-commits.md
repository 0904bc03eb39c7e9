# Bug 600: large commits were refused long after `unavailableTimeout`

- **Found by** an independent model-written test, in which twenty clients commit 256 MiB each at once.
- **Symptom.** Some were refused as "interrupted and not saved" after 15 to 20 s. Release 0.3 refused after 10 s.
- **Cause.** Release 0.3 refused a commit that did not fit the heap, and its client repeated it until `unavailableTimeout`. The spool instead accepts up to 4 GiB, which is a longer queue than a client waits for.
  Nothing ended that wait but the outcome query, half of `commitTimeout` after the last attempt. The query itself, which we had suspected, was fast.
- **Fix.** From `unavailableTimeout` on, the client marks its renewals as overdue. The primary then refuses a commit that waits for heap, or behind another client's staged commit.
  Only the primary's reply to the vote says "not saved", and only for a commit of which no part is logged.
- **Not chosen.** An `Abort` at the timeout would also end a slow upload, a wait for locks, and a job that waits behind itself, all of which succeeded in 0.3.
  Delaying the query's fence until a queued commit is applied would turn late refusals into unknown outcomes.
- **Limit.** A commit whose upload, connection or logging is still in progress at the timeout ends later, within `commitTimeout`.
- **Tests.** `CommitQueueTest.overdueLargeCommitsAreRefusedUnlessTheyAreBeingLogged`, and `CommitTest.queuedCommitIsMarkedOverdueAtTheUnavailableTimeoutAndEndsOnlyByItsReply`.
