# Bug 1022: an export ended with the deletion of an upload

- **Found by:** a model's independent test.
- **Symptom:** `record_iternext` raised on the file if the last object was a blob above 16 KiB.
- **Cause:** A deleted object has no kind, so the upload counted as a record.
- **Fix:** `is_deleted_blob_part` reads the version before the deletion. It also knows the OIDs that a copy reserves for blobs.
- **Remains:** Below the horizon that version is gone. The deletion is then written, because omitting a record's would issue its OID again.
- **Cost:** An export reads one more version for each deleted object that it considers. Not timed.
- **Test:** `test_copy_keeps_unused_oids_and_reports_missing_blob_files`.
