# Bug 406: a source whose clock was ahead lost commits and blobs in copies

**Found by** an independent model-written test of the ZODB storage.

**Symptom.** The incremental copy back skipped the commits before the source's last serial. A full copy had transactions out of order, and blobs without files. After an import, `undoLog` stayed empty until that time.

**Cause.** A record's serial is limited to that of its commit, but the serials of the transaction and of the import's pack were not.

**Fix.** All three are limited. The source cannot append transactions below its last serial, so the iterator refuses exactly that start.

**Rejected.** Waiting for the clock or refusing the copy: a FileStorage that once ran with a wrong clock stays ahead for years.

**Test.** `test_copies.py`: `test_source_whose_clock_is_ahead`.
