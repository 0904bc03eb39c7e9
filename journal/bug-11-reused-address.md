# Bug 11: a new client committed to another database

- **Found by** an independent model-written test of the known limits.
- **Symptom.** While its own three servers were down, a client without a cache committed to another database that held one of their addresses.
- **Cause.** `ClusterTally` accepted the only cluster that answered, with one address of any number.
- **Fix.** Without a majority of the addresses, a cluster needs at least two of them, and they must be most of its members. Silent members count, as before.
- **Failed attempt.** Always requiring a majority of the addresses failed simulation seed 82, whose clients list three current servers among more removed ones. Requiring half has the same fault, and leaves the bug for two addresses.
- **Limit.** A foreign cluster of three that holds two listed addresses looks exactly like the own cluster after replacements. Only certificates tell them apart.
- **Cost.** A new client or command is refused if only one of its several addresses is a current member, or if only one answers and the cluster knows the others by other names.
- **Test.** `ClusterTallyTest.oneOfSeveralAddressesNeverSelectsACluster`. `soleClusterInTheMinorityIsChosenOnlyWithoutEvidenceOfAnother` expected the bug, and now makes the same four checks on clusters with several listed members.
