# Bug 1382: a chosen OID conflicts with an earlier commit's details (open)

- **Found by:** the model that wrote the fix of [bug 1180](bug-1180-details-replace-a-record.md), as its remainder.
- **Symptom:** A program stores a new object under an OID of its own choice, which no record has. The vote raises `ConflictError` if the details of an earlier
  commit through a connection have that OID. Nothing is saved or lost. A FileStorage accepts the store.
- **Cause:** Details take OIDs from the sequence of records, and only a commit that chooses OIDs itself makes that sequence skip.
- **Fix:** None yet. [The options](../zodb-oid-gaps.md) need a second sequence on the servers, or a scan that moves the blob. A gap in every database would give
  its first objects OIDs above 2^28, and ZODB's own tests expect 1. `new_oid` avoids the conflict.
- **Test:** `test_chosen_oid_may_be_that_of_earlier_details`, expected to fail.
