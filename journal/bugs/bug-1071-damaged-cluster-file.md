# Bug 1071: one changed bit in a slot's `cluster` file kept every client of the directory from starting

- **Found by:** a model's independent test of the fixes of bugs 707 and 718, with real processes.
- **Cause:** The fix of bug 707 made that file binding, and it had no checksum.
- **Fix:** Its last line is a checksum in the form of an ID, so 0.4 still reads the file. A damaged file is ignored, and the slot's
  checkpoint names the database.
- **Cost:** One more line in the file, and its checksum at each start. Not timed.
- **Test:** `CacheLineageTest.noChangedCharacterNamesAnotherDatabaseOrCluster`.
