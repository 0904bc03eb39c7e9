# Bug 66: the scrubber skipped deletes, and verify timed out on large objects

**Found by** independent model-written tests of storage and of `verify`.

**Cause.** The scrubber read only objects with a positive TID, and a delete's is negative. A range of `verify` was limited to 8,192
objects of any size, so one request could outlast the timeout.

**Fix.** The scrubber reads the records of deletes too. A range ends after 64 MiB of uncompressed objects.

**Cost.** A scrubbing pass counts 4 KiB for each delete that still has a record.

**Tests.** `DiskFaultTest.scrubberReadsRecordOfDelete`, `VerifyRangeTest`.
