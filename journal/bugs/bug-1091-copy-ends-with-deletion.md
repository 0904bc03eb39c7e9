# Bug 1091: after a pack, a copy to a FileStorage ended with a deletion

- **Found by:** a model's independent test of this release's fixes, with real processes.
- **Cause:** The fix of bug 813 reserved the highest collected OID by yielding its deletion. FileStorage's `record_iternext` raises at a
  deleted object. An export had the same deletion.
- **Fix:** An unreachable, empty mapping under the next OID reserves it. Under the same OID, a dead weak reference would load the mapping.
  `iterator` yields it only if a record names one of those OIDs or cannot be parsed, or if the database is mounted, so an ordinary copy has
  the records of a packed FileStorage. An export always has it (bug 130).
- **Consequence:** zc.zodbdgc takes the mapping for garbage. `deleteObject` now raises `POSKeyError` for an OID that never existed, as a
  FileStorage does; that tool skips it then, but ends at an error of the vote.
- **Cost:** If the highest OID is deleted, the iterator parses the records of its first state once more.
- **Test:** `test_record_iternext_visits_a_copy_after_a_pack`.
