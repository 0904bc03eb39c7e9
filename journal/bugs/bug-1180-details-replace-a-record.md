# Bug 1180: a transaction's details replaced one of its records

- **Found by:** a model that tested the fix of [bug 703](bug-703-expired-metadata.md). No release had the bug.
- **Symptom:** A program stored records under OIDs of its own choice, in a transaction with a description. The commit succeeded, and object 1
  loaded as that description.
- **Cause:** The details' OID was allocated before the vote claimed the chosen ones, and their write replaced the record's in the request.
- **Fix:** The details take no OID that the commit writes, checks or references. After a collision it claims its stored OIDs, and allocates again.
- **Checked by reading:** Copies and imports keep the details above the source's OIDs.
- **Remainder:** The details could take an OID that a later commit chose, which then raised `ConflictError`. The first commit that shows a chosen
  OID now leaves [the gaps of a copy](../zodb-oid-gaps.md), once for each database.
- **Cost:** After a collision, a commit makes one more claim and allocation. The gaps skip OIDs once for each database. Not timed.
- **Tests:** `test_details_take_no_oid_that_their_commit_stores_or_references`, `test_details_take_no_oid_that_a_later_commit_stores`.
