# Bug 8: stated conditions were dropped, or took no lock

**Found by** independent model-written tests of commits and of typed objects; the last two rows by reading the code.
Two transactions that both checked a counter of 1 and subtracted 1 were both saved, and an existing object was overwritten despite `storeIfCurrent(oid, 0, ...)`.

| Cause | Fix |
|---|---|
| The client removed the root of every map write from the checks, although operations on keys carry no condition | The check is sent beside the operations, which servers now accept. `replaceWithMap` carries it as its `readTid` |
| A check locked the root's OID, but map writes lock only keys | The check of a root locks the range of all its keys. The check of a lower node excludes all map writes, since finding its root would need the disk |
| Deleting a buffered creation removed its condition | It becomes a check that the object has never existed |
| An explicit TID above the snapshot replaced `checkCurrent(oid)` or a serializable read | Both cannot hold, so the commit conflicts |
| A second handle of a map with other parameters was ignored | `IllegalArgumentException` |

**Rejected.** Turning the check into `KeyInterval.ALL` in the client cannot express an explicit TID, and misses a map that the transaction
has not opened. Refusing checks of nodes breaks serializable transactions that load nodes by OID.

**Cost.** The primary looks up each checked object's kind in memory, and a map commit takes one more shared lock; not measured. An object that is created and deleted
in one transaction counts as a check. Servers of 0.2 refuse a vote that checks a root and writes its map ("both written and checked").

**Tests.** `ConditionsTest`, `MapVoteTest.mapWriteWaitsForAGrantedCheckOfANode`, `MapAccessTest.secondHandleWithOtherParametersIsRefused`.
`CommitTest.voteCarriesTheVersionsThatWereRead` expected the dropped condition, and now expects its check.
