# Bug 175: a commit supersedes a damaged node without repairing it

- **Found by** an independent model-written test of the node mirror, whose introduction for bug 9 caused it.
- **How it showed.** On a standalone server, a bit flipped in the record of a cached leaf, and a client wrote to that leaf. Its versions
  after the flip were unreadable, and every later incremental backup failed.
- **Cause.** Votes no longer verified stored nodes. Only a current version can be repaired, and the mirror keeps no history. Backups did not read the mirror.
- **Fix.** Apply loads each node that it rewrites, patches or deletes for the first time since the checkpoint, which repairs it from the mirror.
  Incremental backups load through the mirror.
- **Failed attempt.** The first fix omitted deleted nodes, so removals that merged the damaged leaf still ended the backup.
- **Cost.** On a standalone server, one read on the apply thread for each changed node and checkpoint. Its effect on throughput was not measured.
- **Not covered.** Damage to a version that is superseded before the next checkpoint. The nodes that a commit deletes after its first 4,096,
  because clearing a large map would otherwise read all its leaves on the apply thread. These and the first backup are bug 191.
- **Tests.** `NodeMirroringStoreTest.applyRepairsADamagedNodeBeforeItIsSuperseded`, `applyRepairsADamagedNodeBeforeItIsDeleted` and `DamagedNodeTest.incrementalBackupReadsADamagedLeafFromTheMirror`.

**Measured cost.** In `bench publishing --server-count 1 --scale 3 --warm-up 15 --duration 15` on an idle machine, an edit's median was 3.6, 3.5
and 2.9 ms at 5a6b9e54, with the mirror alone. At c6476a5f the server [no longer keeps up](../docs/performance.md#release-03). The reads on the apply
thread are the probable cause. No profile was taken, and other fixes lie between those commits, such as those of bugs 171 and 188.
Not tried: those reads on load threads, at the vote, where an earlier version had them at a median of 3.9 ms.
