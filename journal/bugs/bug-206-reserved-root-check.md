# Bug 206: a reservation did not protect the check of a map's root

- **Found by** an independent model-written test of the client.
- **Symptom.** A transaction of 300 ms called `checkCurrent(rootOid)` while another client wrote the map every 20 ms. `run` threw
  `ConflictException` after 97 attempts.
- **Cause.** The reservation locked the root's OID, which map writes never request. Only votes got `LockSet.withNodeLocks`.
- **Fix.** A reservation's checked root excludes the writers of its map, in the lock table's form and in `SortedLocks`.
- **Not changed.** The check of a node below a root is not reserved. Its map is unknown, so the reservation would delay every map write.
- **Cost.** The map's writers wait for the reserved attempt. The primary looks up the kind of each checked OID.
- **Test.** `ReservationMemoryTest.reservedRootCheckDelaysOnlyTheWritersOfItsMap`.
