# Bug 227: a restarted client returned to the cluster that a restore had superseded

- **Found by** an independent model-written test of the documented promises.
- **Symptom.** A client committed to a restored cluster and stopped. The old servers started at the same addresses, and the client, with its cache directory, read and committed there.
- **Cause.** A cache stored its database and epoch, but not its cluster's ancestors.
- **Fix.** A cache slot has a file with the IDs of its cluster and of the ancestors. `ClusterTally` and `ClusterBinding` exclude those ancestors, and the tally accepts the cache's own cluster at one address.
- **Rejected: a field in the checkpoint.** Following a restore deletes the checkpoint, and the next comes seconds or minutes later, or never. A crash in between would forget the restore.
- **Rejected: a background write.** A commit could be acknowledged before it. The file is renamed into place on the session's thread, once for each restore and without a sync.
  A power loss within the kernel's writeback delay can lose it; the client is then a new one.
- **Cost.** A cache directory that has served a restore drill refuses the original, and says to use an empty one. A cache of 0.3 learns its cluster at its first connection.
- **Tests.** `ClusterIdentityTest.restartedClientRefusesTheAncestorOfItsCachesCluster`, and two in `ClusterTallyTest`.
