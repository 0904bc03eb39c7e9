# Bug 1004: three slow read replicas throttled the voters' commits

- **Found by:** a model's independent test.
- **Symptom:** With three voters and three replicas behind links of 1 MiB/s, the commit rate fell to that of the link. Two replicas did no harm.
- **Cause:** `ApplyWindow` took the position and speed of a majority of all members. Four of six include a replica, so the replicas were never behind it.
- **Fix:** Only voters form that majority.
- **Rejected:** Ignoring the reports of all members that do not vote. A new voter joins as one, and needs the catch-up pause under full load.
- **Remains:** Like any member, a replica paces commits until it is 150 ms behind the voters, and then gets a fifth of its time to catch up.
- **Cost:** The primary lists the voters once for each progress report; that was not timed.
- **Test:** `ProposalQueueTest.slowReadReplicasDoNotThrottleTheVoters`. The original case saved 1,008 of about 1,950 commits before the fix (b70ef0f0), and 1,984 with it. It also passed three times on later code.
