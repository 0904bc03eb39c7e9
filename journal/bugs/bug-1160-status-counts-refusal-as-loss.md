# Bug 1160: `status` said that a healthy cluster had no primary

- **Found by:** a model, during measurements on separate hosts.
- **Symptom:** On a standby's host, without TLS and without the database ID, `status` said that the other voters did not answer, and mentioned
  `member recover`.
- **Cause:** The local server needs no ID, and the others refused the connection. Every failed request counted as an unreachable server.
- **Fix:** A member that denies access has the role `refused`. If no primary has answered, the command then exits with the code of a denied
  permission and the member's reason, which has the ID.
- **Rejected:** Passing the local server's ID on to the others would drop the rule that a command names the database of other hosts.
- **Cost:** None on the path of a load or commit.
- **Test:** `ClusterStatusTest.memberThatRefusesTheCommandIsNotReportedAsLost`.
