# Bugs 1220 and 1221: a backup did not ask other members for a version

- **Found by:** a model's independent test of bc565ad8, with server processes.
- **Symptom:** A run exited with 0 and left a gap for good, although two servers had every version (1220). One damaged record was enough, or no
  damage and a server whose store copy had left out history. And a small update of an object with one damaged copy ended `--follow` with 4
  (1221). Both are new since 0.4: the first came with the fix of 883, the second with deltas in the log.
- **Cause:** `CommitPages` read the local store alone, and the backup took its `DAMAGED_RECORD` for damage on every server.
- **Fix:** It loads as clients do, so a damaged or missing version comes from a peer. If a member did not answer, the code is `UNAVAILABLE`,
  and no gap is recorded.
- **Cost:** None without damage. If a version is damaged on all running members, the backup does not advance until the stopped member returns
  or is removed, or the version expires.
- **Test:** `BackupRepairTest`.
