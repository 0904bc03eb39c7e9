# Bug 34: one unreadable block stopped a server or every store copy

**Found by** independent model-written tests of storage and replication, which injected `EIO`.

**Cause.** Only the reads of segments, index files and change records treated a failed read as damage. For a summary, the manifest,
the checkpoint or the change log's state it was an I/O error, as was a missing manifest. A copy asked for the same chunk forever.

**Fix.** `StoreFiles.readFile` reports a failed read of an opened file as damage. A failed open stays an I/O error: otherwise a missing
permission would discard an intact state. The source of a copy or backup sends zeros for an unreadable block, and the receiver's
verification finds the records in it.

**Cost.** A chunk request has the new field `zeroFill`. A receiver of 0.2 omits it and still gets an error, since it would install the zeros.

**Tests.** `ChecksummedFilesTest`, `StateDirectoryTest`, `CopyDownloadTest.receivesZerosForUnreadableBlockOfTheSource`.

## A missing state file deleted the change log

A model's review of the code suspected it, and `FileChangeLogTest.missingStateFileIsDamageAndDeletesNoSegment` confirmed it.
`ChangeSegments` wrote a new state with TID 0, and recovery took every segment after that gap for a torn tail. Segments without a state
file are now damage: a member copies a peer, and a standalone server changes nothing and needs `member recover`.
