# Bug 1425: `verify` reports the map of members of a deleted collection (open)

- **Found by:** a model, as the remainder of [bug 1332](bug-1332-members-refer-to-deleted-collection.md).
- **Symptom:** After the documented deletion of a collection, and then of a former member, `verify` exits with 4 until `gc` has collected that map.
- **Cause:** The deletion leaves the map of members as garbage, and its leaves still refer to the members. `verify` reports the references of garbage too.
- **Fix:** None. Deleting the map with the collection can exceed a commit. And a leaf does not name its map, so `verify` could tell it from a damaged index only by
  walking the maps of every collection.
- **Test:** `FormerMembersTest.verifyPassesAfterTheDeletionOfAFormerMember`, which is expected to fail.
