# Bug 125: an outdated mirror of the manifest made a refused start delete segments

- **Found by:** an independent model-written test of upgrades.
- **Symptom:** 0.3 ran on a directory, then 0.2, and the manifest was missing at the next start of 0.3. That start said "nothing was changed",
  but had deleted the segments and index files of 0.2.
- **Cause:** 0.2 ignores the mirror. The store opened at it, and discarded every file that it does not name.
- **Fix:** A checkpoint of 0.2 leaves an index file that has no mirror. If such a file is newer than all that the manifest's mirror names, the store
  refuses that mirror before it changes anything. Verification and `member recover` read the manifest the same way.
- **Cost:** The manifest is read once more at a start.
- **Test:** `MirrorTest.outdatedMirrorIsRefusedAndDeletesNothing`.
