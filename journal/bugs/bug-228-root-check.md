# Bug 228: a check of a map's root missed changes

**Symptom.** `checkCurrent(rootOid)` detected every change of a small map, and none once the map had a second level.

**Cause.** The primary locked all keys for such a check, but compared only the root's TID.

**Fix.** `CheckedRoots` validates it as a check of the whole key range: in the memory of keys, or by the leaves' TIDs after a failover.
The primary does that, because a client cannot tell a root without loading it.

- **A check that names a TID** cannot be extended. A form that carries the root's TID would miss the changes before the snapshot, and comparing
  the leaves with that TID would fail forever. It stays exact for a map of one node, such as a counter, and is refused for any other.
- **A check of a lower node** was to be refused. It stays: it means what it says, that this object has not changed, and a serializable transaction that
  walks objects by their references makes such checks without asking for them.

**Cost.** One more lookup in the store's index for each checked object.

**Tests.** `ConditionsTest.checkOfARootCoversEveryKey` and `checkOfARootAgainstATidIsRefusedForAMapWithSeveralNodes`;
`CommitAdmissionTest.checkOfARootCoversEveryKeyAcrossAFailover`.
