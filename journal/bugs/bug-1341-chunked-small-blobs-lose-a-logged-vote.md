# Bug 1341: chunked small blobs exceeded the limit of logged locks

- **Found by:** a model's independent test of the fix of [bug 1310](bug-1310-small-blobs-end-the-agent.md), which introduced it, with real processes.
- **Symptom:** An agent with 256 MiB of heap restarted between the vote and the finish of a commit of 6,000 blobs of 4 kB. A competitor was saved at once, and
  `tpc_finish` raised `FinishFailedError` after another resource had committed.
- **Cause:** A vote of over 16,384 locks was not logged. An inline blob has two. A chunked one has five, with the two of its upload object's deletion and the
  reference to its chunk. The repetition also uploads each chunked blob again, with one commit each, and nothing kept the locks for that time.
- **Fix:** A vote above the limit logs its locks without those on new objects, upload objects and chunks, whose OIDs no other client knows. A vote within the
  limit logs all, as before, which also covers OIDs that a program has chosen. The worker [renews the locks](../logged-votes.md#renewal) during the upload.
- **Rejected:** Refusing a vote that cannot be logged. Commits of up to a million objects are promised, also beside another resource.
- **Cost:** Up to two lookups in the store's index for each lock of such a vote, on the commit scheduler; not timed. A vote of over 262,144 locks is therefore
  not filtered, and not logged.
- **Result:** The original case fails on 34ca6f08. It now saves the commit after 30 s in all, and after 37 s with three servers and a competitor that retries (one run each).
- **Tests:** `LoggedVoteTest.voteAboveTheLimitLogsItsContendedLocks`, and those of [bug 1340](bug-1340-waiting-competitor-blocks-a-repeated-vote.md).
  `onlyAVoteWithinTheLimitIsLogged` now updates its objects instead of creating them.
