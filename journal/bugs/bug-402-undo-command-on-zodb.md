# Bug 402: `tidemark undo` made a ZODB database refuse every commit, and hid a revision from copies

**Found by** an independent model-written test of the ZODB storage.

**Symptom.** After an undo of the first commit since an upgrade, every commit failed with `OBJECT_DELETED`. After an undo that restored a copied blob, a copy back had no file for it.

**Cause.** The command treated the storage's state like any object, and deleted or rewound it. It also restored a record with its copied serial, so the serial went backwards.

**Fix.** An undo never writes the state. In a database that has one, a restored record takes the serial of the undo.

**Rejected.** Refusing the command for ZODB, whose own undo cannot select a batch job by its client or label.

**Test.** `test_copies.py`: `test_undo_command_keeps_the_state_of_the_storage`, `test_undo_command_after_a_move`.
