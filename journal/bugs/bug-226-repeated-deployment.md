# Bug 226: a repeated deployment lost commits

- **Found by** a model-written trial of the manual's deployment steps.
- **Symptom.** Two of three servers got the directories of `init` again. The third was elected although it lacked a saved commit, and that OID was issued again.
- **Cause.** An election by every voter needs a majority that has a log ([bug 51](bug-51-second-cluster.md)), and such a directory creates one at its founding point.

| Option | Verdict |
|---|---|
| A log of one entry counts as empty for a longer candidate | Two lines, and it passed the first case. But a restored cluster starts at index 1,000. And if all crash when only the first leader has written its first entry, that leader finds two empty logs and the others refuse each other's shorter ones, for good |
| A log counts as empty until it has seen a later term | A redeployed server learns the term from the first refused pre-vote |
| A log counts as empty for a candidate with entries, unless it voted in the first election or has rejoined | Chosen |

The first election needs every voter. So a candidate with entries proves that each founder has voted, and a disk without that vote is not the one that
cast it. The vote changes the disk status `FOUNDING` to `MEMBER` before the reply leaves. No message changed.

A deployment to all servers at once leaves no candidate with entries. The marker is then the only witness: a directory of a new cluster on a machine
that has one starts as an empty disk.

- **Cost.** One more write of `state` in a cluster's first election.
- **The remainder.** Every server is deployed again and rebooted; or a majority is, and the others have been down since before the first entry.
- **Test.** `RedeploymentTest`, for new and for restored clusters.
