# Bug 149: a failover made a server suggest `member recover`

- **Found by** a model's reading of the fix of [bug 17](bug-17-checkpoint-beyond-log.md), and then reproduced with server processes. No release has the bug.
- **Symptom.** A server whose log ended before its state suggested that command at its first pre-vote, although the other voters had every commit.
- **Cause.** Such a log is normal after a crash or a store copy, until it has caught up. `Elections` warned at once.
- **Fix.** It warns after 25 election timeouts without a primary. The warning first asks to start the other voters, and says when the command applies
  and that it can lose commits.
- **Rejected.** Waiting for proof that no log has the entry: a voter with an empty log requests no vote, so its log is never seen.
- **Cost.** After the real loss of a majority, the warning comes 10 s later.
- **Test.** `DivergedMemberTest.logThatEndsBeforeTheStateSuggestsRecoveryOnlyAfterATimeout`.
