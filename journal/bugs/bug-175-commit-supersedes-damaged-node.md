# Bug 175: a commit supersedes a damaged node without repairing it

- **Found by** an independent model-written test of the node mirror, whose introduction for bug 9 caused it.
- **How it showed.** On a standalone server, a bit flipped in the record of a cached leaf, and a client wrote to that leaf. Its versions
  after the flip were unreadable, and every later incremental backup failed.
- **Cause.** Votes no longer verified stored nodes. Only a current version can be repaired, and the mirror keeps no history. Backups did not read the mirror.
- **Fix.** The mirror retains the store's history, and incremental backups load through the mirror.
- **Failed attempts.** Apply first loaded and repaired each node that it changed, once per checkpoint. That omitted deleted nodes at first, so removals
  that merged the damaged leaf still ended the backup. It also missed damage to a version that was superseded before the next checkpoint,
  and it caused [bug 192](bug-192-standalone-server-falls-behind.md).
- **Cost.** See bug 192.
- **Not covered.** A rebuilt mirror has no history from before its build, and neither has a cluster that `member convert` or `member recover` creates.
- **Tests.** `NodeMirroringStoreTest.damagedNodeStaysReadableAfterItIsSupersededUnread`, `damagedNodeStaysReadableAfterItIsDeleted` and `DamagedNodeTest.incrementalBackupReadsADamagedLeafFromTheMirror`.
