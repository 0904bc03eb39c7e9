# Bug 191: a backup failed on a damaged node that the mirror could supply

- **Found by** an independent model-written test of the node mirror.
- **How it showed.** After a bit flip in a current leaf of a standalone server, a first `backup` exited with 4 until a client had loaded that leaf.
- **Cause.** A first backup copies and verifies the store's files. It loads no node, so nothing repairs one from the mirror.
  Superseded versions, which an incremental backup needs, are in the mirror since the fix of bug 192.
- **Fix.** The backup sends the damaged OIDs to the new command `repair.nodes`, which loads them past the node cache. If all are then
  intact, it copies once more. With a server that lacks the command, it fails as before.
- **Rejected.** `repairNodes` before the export would read every node within one request's timeout. A client's load of a patched node may
  be answered by the node cache, which repairs nothing.
- **Cost.** A second copy, only after damage. The damaged record stays in the files as a superseded one, so the backup covers no earlier TID, and says so.
- **Tests.** `DamagedNodeTest.firstBackupReadsADamagedLeafFromTheMirror` fails without the fix, and reads every key after a restore.
  `firstBackupFailsIfBothCopiesOfALeafAreDamaged` covers the refusal.
