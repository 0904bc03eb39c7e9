# Bug 821: a base accepted the damaged record that a store copy writes

- **Found by:** a model's independent test of release 0.4, with server processes.
- **Symptom:** `backup` took a server whose copy of an object was a placeholder, exited with 0, and deleted the last intact copy.
- **Cause:** The placeholder is an empty payload with a wrong checksum, and `SegmentChecker` compared checksums only after a payload's last
  byte.
- **Fix:** It compares that of an empty payload with its header. `restore` runs the same checker on the segments that it copies.
- **Cost:** One more CRC-32C of each restored byte.
- **Test:** `ExportDamageTest.unreadableVersionOfAStoreCopyIsReported`.
