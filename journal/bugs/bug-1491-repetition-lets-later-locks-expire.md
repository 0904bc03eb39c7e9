# Bug 1491: a repetition in one database let the logged locks in the next expire

- **Found by:** a model's independent test of the fix of [bug 1341](bug-1341-chunked-small-blobs-lose-a-logged-vote.md), with real processes.
- **Symptom:** Both agents of a transaction restarted between the vote and the finish. The first database uploaded 20 MiB again, at 1 MiB/s. A competitor committed in
  the second after 17 s, where `tpc_finish` then raised `FinishFailedError`.
- **Cause:** A repetition [renewed](../logged-votes.md#renewal) only its own locks.
- **Fix:** It also starts a renewal for each later vote. An outcome query would end a vote that is still held, so the thread opens a connection each second, and
  sends the query only if the greeting names another agent than the one that holds the vote. After a failover, an agent that stayed up repeats the vote itself.
- **Rejected:** Polling the vote's socket for its end. The committing thread may use or close that socket meanwhile, and gevent binds it to one thread.
- **Test:** `test_slow_repetition_renews_only_lost_votes_of_later_databases`. The original case now saves both parts, 28 s after the fault (one run).
