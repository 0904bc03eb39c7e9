# Bug 760: `gc` ended one primary after another if the OIDs were scattered

- **Found by:** a model's independent test of release 0.4.
- **Symptom:** With `-Xmx256m` and 8,000 objects whose OIDs are 131,072 apart, `tidemark gc --dry-run` ended two of three servers with `OutOfMemoryError`.
- **Cause:** `OidBitmap` took 16 KiB of heap for each page of 131,072 OIDs, and a run has up to four bitmaps. The index may have one page for each
  16 KiB of the heap, so one bitmap could equal the heap.
- **Fix:** The bitmaps are in native memory, as the index is, with leaves of 256 bytes under a directory for each page. The heap holds a map entry and a
  tree node for each page. A run frees the memory when it ends. The encoded retired set, which is in the heap until its commit, is refused above a
  sixteenth of the heap. Its objects now hold more than 16 pages each if needed, which removes the undocumented limit of 16,368 pages with garbage.
- **Rejected:** Sorted arrays for sparse pages and 16 KiB for the others: 33 OIDs in each page would still take four times the index's memory for each
  bitmap. Taking the memory from the commit pool: the largest commit must fit the empty pool, and a run can last hours.
- **Failed first:** The first test used a server process with 15,000 pages and took 59 s. It passed, and was replaced by one that counts allocated bytes.
- **Cost:** A second dependent read and an uncontended lock for each access. No format changes.
- **Tests:** `CollectionStepsTest.markingOfScatteredOidsTakesLittleHeap`, `OidBitmapTest`.
