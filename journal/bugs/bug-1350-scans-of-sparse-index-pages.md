# Bug 1350: with scattered OIDs, an outdated member could not rejoin and `verify` failed

**Found by** a model's independent test of the servers.

**Symptom.** Three servers with `-Xmx4g` held 240,000 objects whose OIDs were 131,072 apart. `verify` exited with 3 after its timeout of 10 s.
A member behind the retained log was not ready after 130 s, because each attempt to plan its copy timed out. No data was lost.

**Cause.** `ObjectIndex.listOids` read all 131,072 slots of each index page, with a page fault for each 4 KiB of empty slots. Its callers
limit a request by OIDs or bytes. The same mistake was in `ObjectIndex.visitPage` (`usage`, `gc`, the size of the database, and the search for
abandoned uploads) and in `ChainPage.loadTable`. `usage` also sent one request for each index page.

**Fix.** `UsedBlocks` has a bit for each 256 slots of a page. A new entry sets its bit before it is stored, and a load sets those of the runs in
the page's chunks. The three scans skip the other blocks, so they read at most 256 slots for each entry and one more for each page.
A request of `usage` covers up to 128 index pages. No format or message changed.

| Step, 240,000 scattered objects, five busy cores | Before | After |
|---|---|---|
| `verify` | Failed | 4 s and 5 s |
| 60 MiB of commits, a pause of 8 s, and the catch-up of the outdated member | Not ready after 130 s | 24 s and 32 s |
| `export`, `usage`, `backup` | With 16,000 objects, the first two took over 40 s | 3 s, 5 s, 4 s |
| Page faults of a scan for each isolated OID | 511 | Below 32 |

**Rejected.** A limit on the pages of a plan ends the timeouts, but leaves the total work. A bit for each slot takes 16 KiB for each page.

**Cost.** About 100 bytes of heap for each index page, computed from the object layout; admission charges 16 KiB. The path of a load is unchanged.
CPU time for each of 4 million consecutive OIDs, in three alternating runs on a busy host, each the best of eight passes:

| Operation | Before, ns | After, ns |
|---|---|---|
| `putEntry` of a new OID | 21.7, 20.5, 20.9 | 22.5, 22.8, 24.5 |
| `listOids` | 10.7, 10.5, 15.9 | 11.9, 10.5, 12.6 |
| `visitPage` | 7.0, 7.0, 7.0 | 9.0, 9.0, 10.7 |

**Tests.** `ObjectIndexTest.scanOfIsolatedOidsSkipsEmptySlots` and `IndexCheckpointTest.loadOfAnIsolatedChainSkipsEmptySlots` count the thread's page
faults, and had 511 and 514 for each page without the fix. `UsagePagesTest.pageCoversABoundedNumberOfSparseIndexPages` had 1,001 requests.
`IndexCheckpointTest.scansFindEveryEntryOfLoadedAndUnloadedPages` compares the scans with a sorted set across checkpoints; it passes without the fix too.
