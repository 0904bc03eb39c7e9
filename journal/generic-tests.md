# The generic tests, on release 0.4

**Problem.** The bugs of release 0.4 fell into families with one cause each, and every family got a test that generates its cases. Such a test proves nothing
until it has failed on the code that had the bugs, 0a9530cc. For seven of them no such run was recorded, so we copied them into that release and ran each once.

| Family | Test | On 0a9530cc |
|---|---|---|
| A logged commit that no server can apply | `ApplyCostTest` of 83298e49 | 25 of 30 shapes exceed their charge, or keep their bytes on the heap |
| Guards that fail open: access | `AccessGuardsTest` | [All three tests fail](access-unknown-means-refuse.md#the-generic-test) |
| The same: collection | `CollectionGuardsTest` of 8429b13b | 11 of 12 fail |
| The same: what `gc`, pack and undo delete | `ReachabilityTest`; `test_collection.py` of c24becab | All 3 seeds delete objects that the model keeps; 9 of 10 fail |
| Backups that delete on weak evidence | `BackupDamageTest`; `ExportDamageTest` | All 8 fail; 4 of 7 fail |
| Absent, expired or damaged read as empty | `DamagedChangeLogTest.historyReadsNeverTakeDamageForExpiry` | It fails: an undo takes damage for expiry |
| The same, in ZODB | `test_history_reads.py` | [It fails at the first fault](zodb-history-reads.md) |
| Memory outside every budget | `RequestShapesTest` | [A union ends the server](bugs/bug-840-union-queries-exhaust-heap.md) |
| Work bounded by a count | `BulkShapesTest` | [All seven shapes fail](work-bounded-by-bytes.md#the-generic-test) |
| Fixed timeouts | `SlowTransfersTest` | [18 of 38 fail](timeouts-measure-silence.md#the-generic-test) |
| Waiting for a peer that cannot help | `HealthyMajorityTest` | [All 12 scenarios failed](bugs/bug-716-pause-beside-dead-voter.md), before [bug 1200](bugs/bug-1200-witness-revives-recovered-cluster.md) shortened its pauses |
| Reclaiming space needs space | `SmallDiskTest` | [8 of 12 fail](full-disk-recovery.md#tests) |
| The identity of a cache directory | `CacheDirectoryIdentityTest` | 8 of 20 fail: a restarted client uses a rolled-back server, an ancestor or another database |
| Index definitions that differ from Java | `IndexEvolutionPropertyTest` | [It fails](declaration-matching.md) |

The rows with a link are from the runs of those entries. The others needed these changes to compile or end on 0.4:

- `ApplyCostTest` uses the whole charge of 0.4, which has no spillable bytes and no disk space for merges.
- `CollectionGuardsTest` passes plain options in place of the two that 0.4 lacks. Every failure precedes their use.
- `BackupDamageTest` has the additions of 007ff3f7 to its fixtures.
- `CacheDirectoryIdentityTest` accepts a refusal with any message. It waits for a text of 0.5 otherwise, and our first run had no result after several minutes.

`ExpiredHistoryTest` was written after the fixes and found no fault. It was not run on 0.4.
