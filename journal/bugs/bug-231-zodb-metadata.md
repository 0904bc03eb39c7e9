# Bug 231: ZODB's user and extension were dropped

**Symptom.** `history()` returned no user, description or extension. Only the description's first 128 characters were stored, as the label.

**Options.** A header in each record would last as long as the revision, but repeats up to 192 KiB in every object and every cache. An object for each
commit needs collecting. The commit's metadata is already in the change log and in backups, but had a limit of 4 KiB, and no client could read it.

**Fix.** The limit is 256 KiB, above FileStorage's three fields of 64 KiB. `FindCommit` reads one commit's record, for `history()` and for exports.
A commit without a user and an extension, and with a short description, sends no metadata. Commits of earlier releases show their label as the description.

**Failed first.** The estimate that decides whether a vote travels in chunks ignored its metadata. A vote with 192 KiB of it was one frame above the limit,
and the client reconnected until its timeout.

**Limits.** The fields last as long as the server's change log has the commit, so an old current revision shows empty ones. An import does not copy the source's.

**Cost.** One round trip for each revision that `history()` returns, and for each serial of an export.

**Tests.** `test_metadata.py` and `TransactionTest.findCommitReturnsTheLabelAndTheLargestMetadata`.
