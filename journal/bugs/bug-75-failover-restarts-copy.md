# Bug 75: a failover restarts a store copy

**Found by** an independent model-written test of replication. The primary was killed when a new member had 80% of its copy, and the new
primary sent all of it again.

**Cause.** A copy resumes by file name and offset, but each server lays out its segments itself. An export or a restart ends its segments,
and compaction and patches are its own decisions. The receiver always changed to the new primary at once.

**Fix.** The copy [moves versions by ranges of OIDs](../logical-copy.md), which are the same on every server. The rest of this entry describes the attempts that kept files.

**First fix, since removed.** The receiver returns to its source for a quarter of the time that it has spent on the transfer, at most a minute. That covers a
restart of the source. With a source that was killed and started again, the last fifth of a 48 s copy took 19 s instead of 48 s, on a busy host.

**What remained.** If the source stays away, the next one sends every chunk that differs. Two other fixes cannot close that, and were not built.
Exports that end no segment would leave the other causes. Chunks addressed by content would not match either: each overwritten object's header
holds its server's address of the previous version. Reuse would have to work record by record, with a new protocol and space for two partial copies.

**Attempt: reuse at any offset.** Two stores applied the same 50,000 writes of 1 to 3 KB, and one was exported after 5,000 of them. A search for each
chunk of one store anywhere in the other's segments bounds what a protocol like rsync's could reuse. It would help a store like that of the test below, which overwrites
nothing, and save little on a real database, so it was not built. Compaction and patches, which add further differences, were left out.

| Overwrites among the writes | Chunks of 2 MiB found | Of every fifth chunk of 64 KiB |
|---|---|---|
| 0% | 52 of 52 | 313 of 313 |
| 1% | 8 of 52 | 254 of 313 |
| 20% | 7 of 52 | 39 of 312 |

**Attempt: reuse record by record.** [`experiments/copy-payload-reuse`](../../experiments/copy-payload-reuse) puts it between the real `CopyExports` and
`CopyDownload` of c766ea1d, in one process. The receiver indexes the payloads of its partial copy by SHA-256. Headers, digests and missing payloads count as sent,
and each rebuilt chunk passes its digest. The stores had 50,000 writes, a fifth of them to an earlier OID, and the first source failed at 80%. One run each:

| Mean object size | Sent by the second source | With reuse | Peak disk space | Heap for each record |
|---|---|---|---|---|
| 2,000 bytes | 91% of the store | 22% | 181% | 190 bytes |
| 200 bytes | 100% | 38% | 192% | 189 bytes |

It saves the transfer, but was not kept, because it is less safe than the bug, which costs time. The index grows with the store, outside every heap budget:
even at 40 bytes for each record, 1 TB of 2 KB objects needs 16 GB. And the partial copy stays until the end, since compaction may have moved any record,
so a copy that fits today could fill the disk. An index on disk and a fallback for lack of space would avoid both. They need a second staging
directory with its own crash recovery, and were not built.

**Tests.** `StoreDownloadTest.resumesFromSourceWithAnotherLayout`, `PartialHistoryTest.copySurvivesItsSourceAndReadsOldSnapshotsFromPeers`, and the simulation.
