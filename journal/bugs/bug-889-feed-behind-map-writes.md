# Bug 889: a subscription fell behind the writes of an unrelated map

- **Found by:** a model's independent test.
- **Symptom:** After 20 s of writes to a cached map, a subscription did not deliver the next change in 60 idle seconds.
- **Cause:** A feed omitted only blob chunks. It loaded each node that a commit named, and again for each later batch that named it.
- **Fix:** Feeds, scans and `migrateTypes` omit nodes by their described kind. A feed remembers up to 131,072 OIDs that an unread commit names again, and neither describes nor loads
  them twice. The reproduction delivers within a second, behind 6,162 commits.
- **Cost:** A feed holds up to 131,072 OIDs. Feeds became faster; [the design](../work-bounded-by-bytes.md#loading-a-prefix) has the round
  trips.
- **Tests:** `FeedWorkTest.loadsNoNodeOfAMap` and `loadsAnObjectOnceForAllItsChanges` count loads and bytes, and fail on 0a9530cc. `migrateTypes` now reports a damaged leaf once, as its
  map's failure, so `TypeMigrationTest` expects two failures where it expected three.
