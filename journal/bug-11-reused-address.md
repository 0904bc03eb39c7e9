# Bug 11: a new client committed to another database

- **Found by** an independent model-written test of the known limits.
- **Symptom.** While its own three servers were down, a client without a cache committed to another database that held one of their addresses.
- **Cause.** `ClusterTally` accepted the only cluster that answered, with one address of any number.
- **Fix.** Without a majority of the addresses, a cluster needs at least two of them, and they must include all of its members. A first fix asked only for most, and accepted a foreign cluster at two of five addresses. Silent members count, as before.
- **Failed attempt.** Always requiring a majority of the addresses failed simulation seed 82, whose clients list three current servers among more removed ones. Requiring half has the same fault, and leaves the bug for two addresses.
- **Open, and impossible to fix.** A new client's only input is its addresses. If a cluster has most of them, or only listed members, the list is also a valid one for that cluster, whose own clients must connect with it and get the same answers. Only certificates tell the two apart. `foreignClusterAtTwoOfThreeAddressesIsRejected` is the expected failure.
- **Cost.** A new client or command is refused if it lists neither mostly current members nor all of them, or if only one answers and the cluster knows the others by other names.
- **Test.** `ClusterTallyTest.oneOfSeveralAddressesNeverSelectsACluster` and `foreignClusterAtTwoOfFiveAddressesIsRejected`. `soleClusterInTheMinorityIsChosenOnlyWithoutEvidenceOfAnother` expected the bug, and now makes the same four checks on clusters whose members are all listed.
