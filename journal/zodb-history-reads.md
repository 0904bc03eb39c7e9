# A generic test of ZODB's history reads

**Problem.** Bugs 703, 801, 802, 803, 806 and 807 each returned less than was saved, or failed, when something happened during a read.
Every existing test read a quiet database.

**Test.** `test_history_reads.py` commits random changes to pages and blobs, and records each revision. It starts 32 reads at once:
`iterator` without bounds, with a start and with a stop, export, `history`, `undoLog`, `loadBefore`, and `loadSerial` with `loadBlob`. Each
pauses before a random one of its requests. Then one fault happens: damaged blob files, a pack, a restart of the agent, a trim or a restore.
The reads run again after each fault, and on an import of an export.

An answer must equal the model's. Only a trim or a restore may make a running read raise, and only expired revisions may be absent.
Pausing all reads for one fault keeps it near 30 s; a restore for each read would take minutes.

**Results.** On 0.4 it fails at the first fault, with a truncated blob. After the fixes of the listed blob and iterator bugs it found two more differences:

| Difference | Result |
|---|---|
| An export after a restore had empty descriptions | [Bug 703](bugs/bug-703-expired-metadata.md); they are now [stored](zodb-details.md) |
| After a trim, an iterator with a start yields deletions for the parts of collected blobs | Tolerated after a trim only; see [bug 1022](bugs/bug-1022-export-deletes-blob-part.md) |

**The Java API and the commands.** `DamagedChangeLogTest` covers damage. `ExpiredHistoryTest` runs twelve reads with a bound and three lists of the
latest entries after a trim, the change log's expiry and a restore, and also trims during the lists. It reads each snapshot of an import, and
absent objects, maps and TIDs. It found no fault in the product, and fails if `CommitReader` ignores a page's floor. Its first version compared an imported database with its source at the source's TIDs; the
objects are rightly absent there, since it is another database.

**Not covered.** Damage on a server, several servers, and deleted or unlinked objects.
