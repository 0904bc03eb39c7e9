# Bug 1251: `<blobstorage>` failed with an empty `AssertionError`

- **Found by:** a model that followed the upgrade steps, which said that `ZODB.DB` refuses it.
- **Cause:** ZODB's `BlobStorage` asserts that its base has no blobs, before it calls any method of that base.
- **Fix:** The package wraps `BlobStorage.__init__`, which raises `Unsupported` with the remedy if the base is Tidemark's.
- **Cost:** Importing the package wraps `BlobStorage.__init__` for every storage of the process.
- **Test:** `test_blobstorage_section_is_refused_with_a_message`.
