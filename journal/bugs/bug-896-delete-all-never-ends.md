# Bug 896: `deleteAll` did not end beside fast writers

- **Found by:** a model's independent test.
- **Symptom:** Beside two writers of matching members, a `deleteAll` of 1,000 members returned only after the writers stopped.
- **Cause:** Each page came from a new snapshot, and the second pass of [bug 631](bug-631-delete-all-missed-moved-members.md) ended only when one page was all that matched.
- **Fix:** The call lists one snapshot, and computes the index entries of a member that has changed since, to test it against the query
  ([design](../work-bounded-by-bytes.md#deleteall)). The second pass is gone.
- **Cost:** The call holds its snapshot until it has listed all matches, and so can appear in the log of slow transactions.
- **Tests:** `BulkDeleteTest.endsBesideAFasterWriter` fails on 0a9530cc. `keepsMembersThatStopMatchingAfterTheyWereListed` and `listingContinuesAfterAnOutageOrAnExpiry` cover the
  new paths, and `QueryModelTest` compares the test of a member with the model for every generated query.
