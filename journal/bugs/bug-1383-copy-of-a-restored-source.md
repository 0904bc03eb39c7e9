# Bug 1383: a copy cannot follow a restored source (open)

- **Found by:** the model that wrote the fix of [bug 1181](bug-1181-copy-of-an-imported-database.md), as its remainder.
- **Symptom:** An incremental copy follows a Tidemark database, which is then restored. The copy raises `AgentError` at the first new object. Nothing is lost.
- **Cause:** A restore skips at least 2^30 OIDs. The destination may skip [about 2^29 at once](../oid-margin.md), or a restore of its own backup would issue OIDs again.
- **Fix:** None yet. An import may claim any distance, but it takes the database out of service and ends its history, and a resumed copy assumes that the import
  marker follows its blobs. Claims in steps would wait for about an hour, since the limit rises by up to 200,000 OIDs a second. Copy into a new database instead.
- **Test:** `test_copy_follows_the_jump_of_a_restored_source`, expected to fail.
