# Bug 11: a new client committed to another database

- **Found by** an independent model-written test of the known limits.
- **Symptom.** While its own three servers were down, a client without a cache committed to another database that held one of their addresses.
- **Cause.** `ClusterTally` accepted the only cluster that answered, with one address of any number.
- **Fix.** Without a majority of the addresses, a cluster needs at least two of them, and they must include all of its members. A first fix asked only for most, and accepted a foreign cluster at two of five addresses. Silent members count, as before.
- **Failed attempt.** Always requiring a majority of the addresses failed simulation seed 82, whose clients list three current servers among more removed ones. Requiring half has the same fault, and leaves the bug for two addresses.
- **Impossible with addresses alone.** A new client's only input was its addresses. If a cluster has most of them, or only listed members, the list is also a valid one for that cluster, whose own clients must connect with it and get the same answers. The last section gives it another input.
- **Cost.** A new client or command is refused if it lists neither mostly current members nor all of them, or if only one answers and the cluster knows the others by other names.
- **Test.** `ClusterTallyTest.oneOfSeveralAddressesNeverSelectsACluster` and `foreignClusterAtTwoOfFiveAddressesIsRejected`. `soleClusterInTheMinorityIsChosenOnlyWithoutEvidenceOfAnother` expected the bug, and now makes the same four checks on clusters whose members are all listed.

## One server under two names

- **Found by** a model's review of the fix.
- **Symptom.** With `127.0.0.1:P`, `localhost:P` and one silent address, a new client connected to the foreign cluster of the server at port P.
- **Cause.** `ClusterTally` counted addresses, and an `Identity` did not say which server had sent it.
- **Fix.** The request ID of an `Identity` now selects the sender's member address. A server's further addresses count neither for its cluster nor in the total. That includes its member address if it is silent. Commands and clients that follow a restore use the same tally.
- **Rejected.** A new field would be a malformed frame for a client of 0.2. Comparing resolved IP addresses misses proxies and hosts with several interfaces.
- **Limit.** A server of 0.2, or one that is not in its own list of members, sends no index and counts once per address.
- **Cost.** A list with a duplicate is refused wherever the list without it is.
- **Tests.** `ClusterIdentityTest.serverWithTwoNamesCountsOnce` in `cli`, and four in `ClusterTallyTest`.

## Naming the database

- **Fix.** A client names its database, as FoundationDB's cluster file does: by its certificates, or as `ID@host:port,...`. A server refuses another database's ID, and without TLS
  a connection from another host that sends none. On the server's own host, bare addresses mean the user's own cluster ([bug 230](bug-230-other-local-users.md)).
- **A message of its own.** A field would be needed in `Hello`, `ControlHello` and `Identify`, and each sender would have to set it. `Connector.selectDatabase` puts `SelectDatabase` into the first write of every
  connection, so surveys, probes, commands and the links between members cannot omit it. A foreign server then looks like one that is down, and the tally needs no change.
- **Rejected: the ID in the certificate directory.** `init --authority` promises that earlier certificates stay valid. Databases that share an authority use `ID@` as well.
- **Cost.** One more handler before each message. `TransportBenchmark plain 100 500` took 6.0, 5.6 and 5.3 µs of the server's CPU for a load with it, and 5.6, 5.1 and 5.8 without,
  alternately on a busy host.
- **Limit.** Behind a proxy on the server's host, every client looks local, so the ID is checked but not required.
- **Tests.** `DatabaseCheckTest`, and `ClusterIdentityTest.foreignClusterAtEveryAddressIsRefusedByAClientOrCommandThatNamesItsDatabase`, which replaces the expected failure. Three servers and
  their clients, commands and agent were also run in four network namespaces.
