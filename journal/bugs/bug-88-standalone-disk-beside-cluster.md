# Bug 88: a disk from a cluster's one-voter time acknowledged commits beside it

- **Found by** an independent model-written test of upgrades.
- **Symptom.** A cluster grew from one voter to three under release 0.1. The first server returned with a snapshot of its whole directory
  from before that, became standalone, and acknowledged 12 of 30 commits, which the cluster never had.
- **Cause.** It kept the cluster's ID, and only a client's survey excluded standalone servers; its connection did not.
- **Fix.** A client with several addresses refuses a standalone server. Such a server stops when a peer shows it a later membership that includes it.
- **Tests.** `ClusterBindingTest.standaloneServerWithTheClustersIdIsNotUsed` and
  `DivergedHistoryTest.standaloneServerStopsWhenItsGrownClusterContactsIt` fail without the fix.
- **Cost.** None. A client that lists only that server can still use it until the cluster's primary reaches it.
