# Bug 803: a damaged file of the agent's blob cache was served, and written back

- **Found by:** a model's independent test.
- **Symptom:** After a truncation or one changed byte, reads returned the wrong bytes, and an append saved them for all hosts.
- **Cause:** `BlobCache` tested only whether the file exists.
- **Fix:** The file's name starts with its CRC-32C, so one rename publishes both. Each request compares size, inode and change time with the
  last verification. The content is read again after any difference, after an agent's start, and after 1 s plus 1 s for each 16 MiB. A
  damaged file is downloaded again.
- **Rejected without a try:** A checksum at every request reads a whole video for each range request. A second file for the checksum is not
  atomic, and extended attributes are missing on some file systems.
- **Remains:** A disk that changes bytes silently is not noticed until the verification expires. In that time the bytes usually come from
  the page cache, which the verification has just filled.
- **Cost:** Files of 0.4 are downloaded once more. A transaction that opens one blob of 1 MiB took 565 to 653 µs of the worker's CPU time
  and 508 to 556 µs of the agent's, against 552 to 887 and 410 to 638 (three alternating runs of 5,000 on a saturated host). A request for a
  large, rarely used blob waits for one read of its file; that was not measured.
- **Test:** `BlobCacheTest.downloadsADamagedFileAgain`, and `test_damaged_file_is_neither_read_nor_written_back`.
