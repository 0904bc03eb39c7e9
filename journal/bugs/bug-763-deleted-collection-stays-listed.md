# Bug 763: `verify` failed permanently after the deletion of a collection

- **Found by:** a model's independent test, on the released programs.
- **Symptom:** "Object 0 refers to object N, which does not exist", and exit code 4. No public call could correct it.
- **Cause:** Object 0 lists every collection, and nothing removed one. The collection's jobs stayed in `tidemark.tasks` too.
- **Fix:** `delete` of a collection's root removes both in the same commit. `removeRoot` does so for every listed collection that no longer exists, which repairs a database of 0.4. That costs it one round trip.
- **Unchanged:** `removeRoot` alone keeps a collection reachable. Handles and references to its members stay usable, and the delete of a damaged member needs the list.
- **Tests:** `BulkUpdateTest.deletionOfACollectionRemovesItAndItsJobsFromTheRoots` and `removeRootRemovesACollectionThatAnEarlierReleaseDeleted`.
