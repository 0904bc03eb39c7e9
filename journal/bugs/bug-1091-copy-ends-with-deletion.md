# Bug 1091: after a pack, a copy to a FileStorage ends with a deletion (open)

- **Found by:** a model's independent test of this release's fixes, with real processes.
- **Cause:** The fix of bug 813 reserves the highest collected OID by yielding its deletion. FileStorage's `record_iternext` raises at a
  deleted last object.
- **Next:** Reserve it with an unreachable record.
- **Test:** `known-bugs/cases/copy_after_pack_ends_with_deletion.py`, an expected failure.
