# Bug 771: `verify` read well-compressed objects again for each object

- **Found by:** a model's independent test.
- **Symptom:** `verify` of 32,000 objects of 32 KiB, which had 7 MiB of records in descending order, did not end in 30 s. In ascending order it took 3 s.
- **Cause:** `RangeVerifier` spent its 64 MiB of expanded bytes in the order of addresses, and then ended the range at the first OID without a result.
- **Fix:** Only the expanded bytes below an OID end the range there. What the scan has skipped is loaded, so a request expands at most twice its progress. The end no longer
  depends on the addresses, which differ between members. The reported size now omits the objects beyond the end, which the next range counted again. The reproduction takes 2 s.
- **Elsewhere:** `ExportPages` defers what exceeds its budget to ordinary loads, and the scrubber expands nothing. `loadVersionPrefix` had the same mistake ([bug 783](bug-783-index-build-reloads-members.md)).
- **Cost:** A range loads the objects that its scan has skipped, so it expands at most twice its progress.
- **Test:** `VerifyRangeTest.rangeOfCompressedObjectsIsFullInEveryOrderOfRecords`, which fails on 0a9530cc in descending and shuffled order.
