# Bug 1180: a transaction's details replaced one of its records

- **Found by:** a model that tested the fix of [bug 703](bug-703-expired-metadata.md). No release had the bug.
- **Symptom:** A program stored records under OIDs of its own choice, in a transaction with a description. The commit succeeded, and object 1
  loaded as that description.
- **Cause:** The details' OID was allocated before the vote claimed the chosen ones, and their write replaced the record's in the request.
- **Fix:** The details take no OID that the commit writes, checks or references. After a collision it claims its stored OIDs, and allocates again.
- **Checked by reading:** Copies and imports keep the details above the source's OIDs.
- **Still open:** The details may take an OID that a later commit chooses, which then raises `ConflictError`
  (`known-bugs/cases/details_take_an_oid_of_a_later_store.py`). Skipping 2^28 OIDs after each collision would soon exceed the servers' limit on claims.
- **Test:** `test_details_take_no_oid_that_their_commit_stores_or_references`.
