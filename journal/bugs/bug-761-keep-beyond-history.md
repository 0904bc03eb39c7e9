# Bug 761: `gc --keep 24h` deleted what was in use seconds ago

- **Found by:** a model's independent test of release 0.4.
- **Symptom:** After `history trim --keep 0s`, `gc --keep 24h` exited with 0 and deleted objects that were unlinked or created 19 s earlier.
- **Cause:** The command turned `SnapshotTooOldException` into TID 0, and the primary raised any snapshot to the horizon.
- **Fix:** The primary refuses a snapshot other than 0 that lies before its history, and names the time at which that starts. The command never sends 0
  for an explicit `--keep`.
- **Kept:** ZODB's `pack(t)` still collects at the start of the retained history if `t` is older, as the manual says. A common `pack(days=7)` is always
  older than the default 25 hours, so a refusal would end all of its collections. It asks for that with `acceptsLaterSnapshot`.
- **Cost:** A program that passes an expired TID gets `RefusedException`.
- **Test:** `CollectionGuardsTest.snapshotBeforeTheRetainedHistoryIsRefused`.
