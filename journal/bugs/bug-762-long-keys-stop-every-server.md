# Bug 762: long keys in a run map stopped every server

- **Found by:** a model's independent test, with no fault.
- **Symptom:** After 186 commits of ascending keys of 8 KiB, all three servers ended with "object 4662 is no INDEX of a run map: it is too large", and again at each start.
  `member recover` failed in the same way.
- **Cause:** An index holds the first key of each block, and a block of 8 KiB held one such key. Apply wrote an index above 8 MiB, a limit that only its decoder had.
- **Fix:** The decoder limits only what a compressed envelope may expand to. Apply compresses only slots, which have at most 272 KiB, so it reads all that it writes.
  No result changes. At format level 4, a block also has at least four times its first key, which brings that index below 4 MiB.
  When the level rises, apply drops the started merges, so a merge has the format of the commit that installs it, with or without a restart. The checker accepts either format.
- **Limiting the next such bug:** A background merge whose input does not decode now refuses the map's votes, as damage does; it was logged at the debug level.
  `member recover` skips such a merge or node, and uses the spill file.
- **Rejected:** A larger constant. With ascending keys a run grows with the depth of its map, so no constant is provable. Shorter separators do not help keys with a long common prefix.
- **Other limits that only decoders have:** A slot ends at the first operation after 256 KiB, and its limit is 1 MiB. A tree's node has 64 KiB of entries, their references and two bounds, and its limit is 1 MiB.
  Each level of a run map takes at least three times the leaves of the previous one, and the limit is 64. `CommitFilter` was [bug 907](bug-907-oversized-commit-filter.md).
- **Checked:** The cluster that release 0.4 had left stopped started with this code. It had all 188 commits, including the one whose outcome was unknown, and `verify` found no problem.
- **Cost:** A query on keys above 2 KiB reads blocks of up to 48 KiB.
- **Tests:** `RunFormatTest`, and the family's `ApplyCostTest`.
