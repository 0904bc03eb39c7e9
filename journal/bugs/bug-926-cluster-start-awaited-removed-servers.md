# Bug 926: `cluster start` failed after `member replace` or `member remove`

- **Found by:** a model's independent test.
- **Symptom:** With the removed server's data kept, the command exited with 2 and stopped the others. With the data deleted, it exited with 3 after two minutes.
- **Cause:** It launched and awaited every `server-N` directory.
- **Fix:** `ClusterStartup` launches the servers that have data, takes the members from the first that serves, and awaits only those. Servers without data start once they are known as members, or after 20 s.
- **Failed try (1302):** The first version tolerated only the exit of a server whose directory records its removal. One that was replaced because it cannot start never records it.
- **Rejected:** Launching all at once and stopping the removed ones afterwards. If all founders had been replaced and their data deleted, they could have met as an empty cluster.
- **Cost:** A server with a lost disk starts after the election, not beside it. If a majority fails to start, the command reports that after 20 s.
- **Test:** `ClusterStartTest.startOmitsARemovedServerWithOrWithoutItsData`.
