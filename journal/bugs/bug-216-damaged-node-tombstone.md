# Bug 216: a damaged tombstone of a node ended a standalone server's backups

- **Found by** an independent model-written test of the fixes of bugs 191 and 192.
- **How it showed.** After a bit flip in a deleted leaf's tombstone, first and incremental backups exited with 4, although the node mirror was intact.
- **Cause.** The mirror supplied only versions with data, because its tombstone can also stand for a plain object that replaced a node.
- **Fix.** If the indexes of both stores have the same delete, a load returns it and writes the tombstone again.
- **Failed attempt.** The load succeeded but repaired nothing, because it compared the TID with the index's negated one.
- **Cost.** None without damage.
- **Tests.** `NodeMirroringStoreTest.damagedTombstoneOfANodeIsRepaired` and `damagedPlainSuccessorOfANodeIsNotReadAsDeleted`.
