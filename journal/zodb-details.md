# Keeping the user, description and extension of ZODB's revisions

**Problem.** A FileStorage keeps these *details* for as long as one record of their transaction exists. Tidemark had them only in the change
log, which expires after a day and is in no backup or export ([bug 703](bugs/bug-703-expired-metadata.md)).

| Option | Verdict |
|---|---|
| A header or trailer in each record | It repeats up to 256 KiB in every object and cache. Workers of 0.4 cannot read a header, and a trailer breaks encrypting wrappers and the undo's comparison of records |
| A sorted map by serial | Its nodes take ordinary OIDs, which an agent of 0.4 lists as records. Nothing would remove its entries |
| Servers keep a commit's record while a current version has its TID | It changes the store, compaction, backups and exports, for one client |
| **A blob for each commit, named in its records' reference lists** | Chosen. Agents of 0.4 hide blobs, backups and exports carry them, and the collector frees them. No format changes |

The first attempt at this bug had three objections to the blob. A pack without collection now frees it ([bug
805](bugs/bug-805-pack-without-collection.md)). Under the import marker the servers allocate nothing, so the vote claims the next OID
instead. The first pack of a worker of 0.4 still removes the links; the upgrade steps say so.

## Decisions

- **The link is the list's last OID, twice.** The targets of pickles are listed once each, so the pack's correction recognizes a link without
  loading its target. A single OID would need one load for each record.
- **An anonymous commit links each record to itself.** That tells it from a revision of 0.4, and takes no object.
- **The blob is checked against the record's serial.** `tidemark undo` restores a record with its old list under a new serial, and the old
  user must not appear as that of the undo.
- **An import stores a transaction's details once in each batch** that has one of its records. One blob for all batches needs a table that a
  resumed import cannot read under the marker.

## Failed first

- Two of ZODB's tests expect the first object to have OID 1, which the blob of "initial database creation" took. That commit stores none.
- The first part of a split copy took the OID after the highest one, and then uploaded its blobs, which allocated that same OID. That part
  precedes the marker, so it allocates too.
- A read just before a revision's end can lie between the parts of a split copy, where the servers refuse it. Found by reading.

## Cost

One connection, one server, three cores of a host with a load of 40 to 60; six runs each, alternating with c92ded15. A commit writes five
objects of 1 KB. The runs of one version differ about as much as the versions do.

| | Before | After |
|---|---|---|
| Anonymous commit: median latency, ms | 1.38, 1.47, 1.88, 1.46, 1.85, 1.68 | 1.96, 1.88, 1.62, 1.65, 2.03, 1.93 |
| Its CPU time in the worker, µs | 561, 587, 711, 582, 716, 641 | 733, 758, 657, 663, 794, 780 |
| Commit with a user and a description: median latency, ms | 1.33, 1.50, 1.62, 1.39, 1.80, 1.38 | 1.83, 1.82, 1.56, 1.40, 1.91, 1.82 |
| Its CPU time in the worker, µs | 583, 637, 687, 595, 741, 596 | 767, 799, 672, 639, 825, 796 |
| Its growth of the database until a pack, with 33 bytes of details | 0 | 99 bytes |
| Import of 50,000 objects from 5,000 transactions, s | 3.1, 3.5, 3.4, 3.0, 3.6, 3.8 | 3.9, 4.3, 4.0, 4.0, 4.8, 3.9 |

A commit with details makes one more request to the agent, for its OID. Every copy and import with details now skips 2^28 OIDs, as one with
blobs did. After `history.retention`, a collected blob looks like any deleted object ([bug 1022](bugs/bug-1022-export-deletes-blob-part.md)),
and there is now one for most commits.

## Mixed releases

Workers and agents of 0.4 and 0.5 committed, undid, iterated and packed one database, on a server of each release; `verify` found no problem.
A worker of 0.4 also works with the agent of 0.5, so the protocol keeps its version. The greeting gains a revision, by which a worker of 0.5
refuses an agent of 0.4: that would store the details as a record.
