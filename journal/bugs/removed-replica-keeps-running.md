# A removed read replica kept running

- **Found by:** a model's reading of the manual, which said that a server that has logged its own removal keeps running. It was then reproduced in the simulated log cluster.
- **Symptom:** After `member remove`, a read replica ran on without serving, and its directory was not retired.
- **Cause:** Not the one in the manual: the primary ends a member's stream before it sends the entry of the removal, so no server logs its own. A voter learns of it from the
  hellos of the connections that its vote requests open. A read replica sends no vote requests, and so never connected to anyone.
- **Fix:** A server that is no voter and knows no primary connects to its members once per election timeout. The existing check of their hellos stops and retires it.
- **Failed first:** A check of each committed membership. Only a member that is removed and added again under one ID could reach it, and would stop wrongly.
- **Cost:** A read replica without a primary opens one connection to each member for each election timeout.
- **Test:** `MembershipRulesTest.runningServerStopsAfterItsRemoval`.
