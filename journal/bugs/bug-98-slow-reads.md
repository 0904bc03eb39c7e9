# Bug 98: clients stayed on a server whose disk reads were slow

- **Found by:** model-written work on the client, which recorded it with a scripted server. It was not reproduced on a slow disk.
- **Symptom:** The server answered pings, so its clients kept their leases, and their loads timed out.
- **Cause:** The health checks time only log writes and the state machine, and the client judged only pongs.
- **Fix:** A client probes the other servers once a read has waited 2 s for its next reply, and moves to one that welcomes it. Time in
  which a large message arrives does not count, and replies to other reads do not hide the wait.
- **Rejected:** Moving again with a doubled limit. Each move starts the read again, so reads that take 4 s on every server would time out.
- **Failed first:** The restarted read kept its deadline, so one that took 8 to 10 s on every server timed out. The move now renews the
  deadlines of the reads that it restarts, and no further such move happens until they have ended.
- **Cost:** A client moves at most every 10 s for this, which restarts its open requests. A restarted read waits for one
  `unavailableTimeout` from the move, and times out if the move leads to a second slow server. Rebalancing may bring the client back, for another wait of 2 s.
- **Test:** `DegradedServerTest`.
