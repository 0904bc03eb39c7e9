# Bug 600: large commits were refused long after `unavailableTimeout`

- **Found by** an independent model-written test, in which twenty clients commit 256 MiB each at once.
- **Symptom.** Some were refused as "interrupted and not saved" after 15 to 20 s. Release 0.3 refused after 10 s.
- **Cause.** Release 0.3 refused a commit that did not fit the heap, and its client repeated it until `unavailableTimeout`. The spool instead accepts up to 4 GiB, which is a longer queue than a client waits for.
  Nothing ended that wait but the outcome query, half of `commitTimeout` after the last attempt. We had suspected the query itself.
- **Fix.** From `unavailableTimeout` on, the client marks its renewals as overdue. The primary then refuses a commit that waits for heap, or behind another client's staged commit.
  Only the primary's reply to the vote says "not saved", and only for a commit of which no part is logged.
- **Not chosen.** An `Abort` at the timeout would also end a slow upload, a wait for locks, and a job that waits behind itself, all of which succeeded in 0.3.
  Delaying the query's fence until a queued commit is applied would turn late refusals into unknown outcomes.
- **Result.** On 32 quiet cores, eight of the twenty were saved, and twelve refused after 10.4 to 10.9 s.
- **Limit.** A commit whose upload, connection or logging is still in progress at the timeout ends later, within `commitTimeout`. On five cores of an overloaded host, where one such commit alone took 12 s, all ended after 22 to 24 s.
- **Tests.** `CommitQueueTest.overdueLargeCommitsAreRefusedUnlessTheyAreBeingLogged`, and `CommitTest.queuedCommitIsMarkedOverdueAtTheUnavailableTimeoutAndEndsOnlyByItsReply`.
