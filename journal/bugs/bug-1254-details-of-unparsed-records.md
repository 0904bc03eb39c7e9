# Bug 1254: some revisions' details last only as long as the change log (open)

- **Found by:** the author of the fix of [bug 703](bug-703-expired-metadata.md), as its remainder.
- **Symptom:** After a restore, or a day, `history()` has `(not retained)` for a record that the storage could not parse, for a deletion, and for a revision
  of an earlier release or of `tidemark undo`.
- **Cause:** A record names the blob with its details in its reference list. A list with any OID counts as complete, so an unknown one must stay empty. A
  deletion has no list.
- **Not built:** An envelope with an incomplete list of OIDs. Clients of 0.4 treat an unknown envelope format as damage, and must keep working. A header in the
  record has the same problem with workers of 0.4.
- **Next try:** Let the first pack, which parses through the wrapper and corrects the lists, also store the details that the change log still has.
- **Test:** `test_record_that_cannot_be_parsed_keeps_them_after_a_restore`, expected to fail.
