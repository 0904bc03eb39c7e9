# Bug 809: one description above 64 KiB made every export fail

- **Found by:** a model's independent test.
- **Symptom:** `description too long`.
- **Cause:** A commit records 256 KiB, and a FileStorage 65,535 bytes for each field.
- **Fix:** Export shortens the user and the description at a character's end, omits such an extension, and warns.
- **Remains:** A copy through `iterator` into a FileStorage still raises, because the iterator does not know its destination.
- **Cost:** The file has shortened details for such a transaction.
- **Test:** `test_export_shortens_what_a_file_storage_cannot_hold`.
