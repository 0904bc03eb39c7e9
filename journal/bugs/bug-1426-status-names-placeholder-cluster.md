# Bug 1426: `status` named the cluster `00000000-...` after a timeout

- **Found by:** a model's [endurance run](../endurance.md) on a starved host.
- **Symptom:** The command said that the servers do not belong to that cluster. The refusal was safe.
- **Cause:** After a survey without an answer, a command expects a placeholder ID that matches no cluster, and the server printed it.
- **Fix:** The server says that no server reported its cluster in time, and to repeat the command.
- **Cost:** None.
- **Test:** `ClusterIdentityTest.refusalAfterAnUnansweredSurveyNamesNoCluster`.
