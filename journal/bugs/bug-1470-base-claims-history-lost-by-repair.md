# Bug 1470: after the repair of a header, a new base claimed history that `restore --to` could not read

- **Found by:** a model's independent test, on real processes. Release 0.4 has it too.
- **How it showed:** A server repaired the header of a current record from a peer, and deleted the damaged segment. `backup` from that
  server reported `firstTid` 0 without a warning, and `restore --to` the object's previous version exited with 4.
- **Cause:** The repaired record's predecessor is `RecordAddress.LOST`, and nothing else records that loss. The base's `firstTid` came
  only from the horizon, the history floor, and damaged or missing segments.
- **Fix:** `backup` already parses every header that it copies. `SegmentChecker` now returns the highest TID of a record whose
  predecessor is `LOST`, and the base starts there at the earliest, with the existing warning. The files that an interrupted copy keeps
  pass through the checker too. The server is unchanged, so the fix also covers repairs that release 0.4 made.
- **Other uses of `LOST` cost no restore point:**

  | Use | Its TID is at most |
  |---|---|
  | A restored tombstone | the horizon, below which compaction dropped the delete |
  | A version that `restore --to` reinstates | the new cluster's first horizon |
  | A store copy's version at the floor | the history floor, which already limits the base |
  | A failed lookup in packed history | not applicable: the address is never written |

- **Not chosen** (by reading; none was built):
  - The repair's TID in the store's manifest changes a format.
  - A higher history floor would make store copies from that server drop the older history of all objects.
  - Retaining the damaged segment until the horizon passes would start the base at its end, and misses a transient read error.
  - A scan in the server's inspection would read every segment a second time.
- **Cost:** One comparison for each record in `backup` and `restore`. A resumed copy also parses and checksums the records of the files
  that it keeps, which it already read. Not timed. No extra I/O, and no change on the path of a load or commit.
- **Remains:** Existing bases keep their `firstTid`. `backup` does not look for a server that still has the older versions.
- **Test:** `BackupDamageTest.baseStartsAtTheVersionWhoseHeaderWasRepaired`, for a new and a resumed copy; both had `firstTid` 0 without
  the fix. `SegmentCheckerTest` covers the maximum. On three server processes, the original case now warns, and `restore --to` the lost
  version exits with 2 and names the covered range. The undamaged case still has `firstTid` 0, and a backup of a cluster that was restored
  with `--to` has no warning and restores its first commit.
