# Bug 703: a current ZODB revision lost its user, description and extension

- **Found by:** a model's independent test.
- **Symptom:** After a restore, an import, or once the change log had dropped the commit, `history()` returned the values of an anonymous
  commit. A first fix only marked them as `(not retained)`.
- **Cause:** They were only in the commit's record.
- **Fix:** A commit also stores them as a blob, which its records' reference lists name. Copies and `tidemark-zodb import` do so too.
  [The design](../zodb-details.md) has the options and the cost.
- **Remains:** Revisions of earlier releases have no such blob. Nor has a record that the storage cannot parse, because a reference list with
  any OID counts as complete. After `tidemark import`, only `history()` has them: one serial then stands for many transactions.
- **Tests:** `test_metadata.py`, and `test_history_reads.py`, which no longer accepts an expired description.
