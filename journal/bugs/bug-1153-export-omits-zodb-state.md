# Bug 1153: `tidemark export` omitted ZODB's state

- **Found by:** a model, with [bug 702](bug-702-gc-of-mounted-zodb-database.md).
- **Symptom:** After `tidemark import`, a database counted as mounted, so its packs collected nothing, and a copy could not continue.
- **Cause:** The state's OID lies above the exported range.
- **Fix:** The manifest has it as `clientState`, and the import's last commit creates it. That needs no new format version, as had been
  assumed: 0.4 ignores unknown fields, and the result is then the safe absent state.
- **Cost:** One more field in an export's manifest, and one more object in the import's last commit.
- **Test:** `test_export_carries_that_the_database_was_never_mounted`, and the imported case of
  `test_no_entry_point_collects_what_others_may_refer_to`.
