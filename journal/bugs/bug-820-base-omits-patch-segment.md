# Bug 820: a base omitted a missing segment of patches

- **Found by:** a model's independent test of release 0.4, with server processes.
- **Symptom:** A server had lost a file that held only later patches of chains. `backup` and `restore` exited with 0, the object was
  damaged, and `--retention` had deleted the intact base.
- **Cause:** A chain counts only in the segment of its first patch. Four places decided separately whether a segment is needed, and three
  looked only at its own counts.
- **Fix:** `SegmentTable.computeRetentionTids` is the one rule, for the verifier, the store copy and the start. The fast inspection is now
  `StoreVerifier` without the scan of segments, so the two cannot differ. `restore` inspects the store that it has built.
- **Also found:** By the generic test: with the middle of a superseded chain missing, `StoreVerifier` itself claimed history that the store
  lacked.
- **Cost:** Chains are loaded only if a needed file is missing. A restore reads the index once more.
- **Remains:** A server of 0.4 still overlooks the file, and retention cannot tell such a base by its checksums. The upgrade therefore asks
  for a new base; `restore` avoids or reports an old one.
- **Test:** `ExportDamageTest`, `BackupDamageTest.restoreAvoidsOrReportsABaseOfADamagedStore`.
