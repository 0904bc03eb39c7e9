# Bug 742: a restart of a copy's source lost the history

- **Found by:** a model's independent test of release 0.4.
- **Symptom:** Three disks were replaced in turn, and the second copy's source was restarted. Afterwards old snapshots failed with `DAMAGED_RECORD`
  everywhere, and `status` had said Healthy throughout.
- **Cause:** The retry after 250 ms fell back to the primary, which lacked the history, and a copy's floor is permanent. Nothing showed that one member
  then had the only copy.
- **Fix:** `CopyHistoryGuard` delays an attempt while every available source lacks history that a silent, starting, draining or full member may have.
  The wait ends after 5 minutes, and does not apply if the majority needs the receiver ([bug 540](bug-540-copy-retries-unusable-source.md)). A copy that
  has once needed all history keeps needing it. `member remove` and `member replace` refuse to remove the last holder, and `status` and `safe-to-stop`
  name it.
- **Rejected:** Fetching the history afterwards. Records point to their predecessors, so that is a second whole copy. A failing `safe-to-stop` would
  block rolling restarts, which lose nothing.
- **Cost:** If the last holder is dead, a new member's copy starts 5 minutes later, or when the holder is removed.
- **Remains:** A holder that is down for longer stays the only one, and an operator can still erase its disk despite the line in `status`.
- **Test:** `CopyHistoryGuardTest` and `LastHistoryHolderTest`. They test new methods, so only the reproduction with server processes shows the bug on 0.4.
