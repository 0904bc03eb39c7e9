# Bug 741: running clients never learned of new members

- **Found by:** a model's independent test of release 0.4, with server processes.
- **Symptom:** Three servers were added, and `member replace` exchanged each voter. 8 to 12 of 24 running clients then knew only removed servers,
  and stayed unavailable until a restart with a new list. New members got none of the connected clients, and no client followed `member recover`
  to a replica that was added after its start.
- **Cause:** Only the `Welcome` named the members, so a client that kept its connection never saw a change.
- **Fix:** The first `Pong` after a change names the members in a tagged field. A client also accepts the list of a server that has been removed
  meanwhile, although that list lacks the server's own address, which otherwise indicates a proxy. Afterwards 0 of 24 clients were stranded.
- **Rejected:** Refreshing the list in each round of rebalancing. A round comes about once a minute, or never with `rebalanceInterval` 0, and a
  replacement of a small store takes seconds.
- **Cost:** The server builds and compares a list of the members for each pong, twice a second for each client. No bytes while nothing changes.
- **The same mistake elsewhere:** The control connections of `backup --follow` and the other data commands used only `--servers`. They now also
  try the server of their client (`BackupServerFaultTest.callReachesAMemberThatOnlyTheClientHasLearnedOf`).
- **Remains:** A client of 0.4 skips the field. A client that is disconnected throughout the replacement of all its servers cannot learn the new ones.
- **Tests:** `RebalanceTest.clientConnectsToAMemberThatOnlyAPongHasNamed`, `clientAcceptsTheMembersOfAServerThatWasRemoved`, and
  `ServerCoreTest.onlyTheFirstPongAfterAMembershipChangeNamesTheMembers`.
