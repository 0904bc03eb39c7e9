# Bug 79: `status` said Healthy beside a degraded server

- **Found by:** a model's review of the operator's commands.
- **Symptom:** A server that asked its clients to move was listed as serving. An unreachable member's row lacked the ID that `member replace` needs.
- **Cause:** The status reply had no such flag, and IDs came only from replies.
- **Fix:** The reply has `degraded`, which makes the cluster `Degraded`. An unreachable member's ID comes from the membership.
- **Cost:** One more JSON field, which 0.2 ignores. `status` says `Degraded` for about 10 s after a sick primary has handed over.
- **Test:** `ClusterStatusTest`, `ClusterCommandTest.startLaunchesOnlyTheServersThatAreDown`.
