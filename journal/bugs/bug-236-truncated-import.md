# Bug 236: an import of a truncated Data.fs reported success

**Found by** a model-written trial of plain use. A file that was cut inside its 101st transaction gave 100 of 200, without a warning.

**Cause.** A read-only `FileStorage` stops at the first incomplete transaction, and omits the warning that a writable one logs.

**Fix.** The position that ZODB reached must equal the file's size, at the opening and before every commit. That also refuses a zeroed end, an
unfinished commit, and a file that a running server appends to. The last check precedes the commit of the root, so a refused import never puts the
database into service. If ZODB ignores the saved index because it describes a longer file, the import refuses too.

**Limit.** A file that is cut exactly between two transactions, and has no index, equals the file as it was at that earlier time. The format has no end marker.

**Elsewhere.** `tidemark import` and `restore` were already safe: a manifest with its own checksum lists each file's size and checksum. They gained tests only.
`restore` does not need the base's change log or mirrored checkpoint, and succeeds if those are damaged.

**Tests.** `TestIncompleteFile` in `test_transfer.py` cuts a file at every byte. `TransferTest.importRefusesATruncationOfAnyFileAndStoresNothing` and
`BackupIntegrityTest.restoreRefusesATruncationOfAnyFileThatItNeeds`.
