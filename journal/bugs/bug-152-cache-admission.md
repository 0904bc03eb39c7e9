# Bug 152: `checkIndexes` and `readBatch` enabled cache admission

- **Found by** an independent model-written test of the clients.
- **Symptom.** After `setCacheAdmission(false)` and `checkIndexes`, the transaction's later loads entered the cache. So did those of a scan's or feed's snapshot after `readBatch`. Version 0.2 has the same code.
- **Cause.** Both disabled cache admission for their own loads, and then enabled it unconditionally.
- **Fix.** Both call `ObjectSnapshot.readWithoutCacheAdmission`, which restores the previous setting.
- **Cost.** `ReadTransaction` has one more method, `isCacheAdmissionEnabled`.
- **Tests.** `BatchWorkTest`: `checkIndexesPreservesCacheAdmission` and `readBatchPreservesCacheAdmission`.
