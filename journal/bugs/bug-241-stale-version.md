# Bug 241: `run` retried a stale version until its timeout

**Symptom.** `checkCurrent(oid, tid)` with the TID from an outdated form made 47,913 attempts in 30 s.

**Cause.** The conflict looked like one with a concurrent commit.

**Fix.** If the object's current version precedes the snapshot, the body cannot have got its TID from that snapshot, and no later one has it either.
`NamedVersions` then turns the conflict into a `StaleVersionException`, which `run` does not retry. A TID above the watermark may come from a
process that is ahead, so the client asks for the latest snapshot once: that proves the TID unissued, or lets the next attempt see it.

- It is a `ConflictException`, because programs with their own loops, and the agent, catch that for these conditions.
- It is thrown by the commit. Throwing at the call would cost a load for every `storeIfCurrent`, whose purpose is to need none.
- An object that also changed after the snapshot gives a plain conflict. The retry, which soon holds a reservation, then decides.
- `create(oid)` of an existing object is still retried: an import can take an OID that the attempt allocated, and the next attempt gets another.

**Cost.** 16 bytes for each named version.

**Tests.** `ConditionsTest.staleVersionIsNotRetried` and `versionThatChangesAfterTheSnapshotIsRetried`.
