# Bug 813: after a copy, a dead weak reference led to a new object

- **Found by:** a model's independent test.
- **Symptom:** In both directions, the first new object got the OID of a collected one.
- **Cause:** Only import and export carried the highest used OID.
- **Fix:** `iterate_state`, which export and `iterator` share, ends with the deletion of the highest OID. A new copy claims the targets of
  its source's weak references. The iterator also yields a copied deletion of an OID that never had a record.
- **Cost:** The first pass of a new copy parses each record.
- **Test:** `test_copy_keeps_unused_oids_and_reports_missing_blob_files`.
