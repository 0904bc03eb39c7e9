# Bug 191: a backup fails on a damaged node that the mirror could supply (open)

- **Found by** an independent model-written test of the node mirror.
- **How it showed.** After a bit flip in a current leaf of a standalone server, a first `backup` exited with 4 until a client had loaded that leaf.
- **Cause.** A first backup copies and verifies the store's files. It loads no node, so nothing repairs one from the mirror.
  By the code, an incremental backup also fails if it needs a damaged version that the repair of bug 175 does not cover.
- **Not attempted,** for lack of time. `repairNodes` before the export would read every node within one request's timeout. The backup could
  instead send the damaged OIDs to the server for repair and copy again, which needs a new command.
- **Test.** `DamagedNodeTest.firstBackupReadsADamagedLeafFromTheMirror` is an expected failure.
