# Bug 630: a feed missed an object that an undo took out of its type

- **Found by:** the model-written [promise check](../promise-check.md), from reading, and then reproduced with a server process.
- **Symptom:** `set` changed a `Draft` to a `Published` of one sealed interface, and that commit was undone. A feed or subscription of
  `Published` reported nothing, so a search index kept the article. Reverting it with `set` was reported.
- **Cause:** A feed recognizes such an object by the former types in its header. The undo stored the old bytes, whose header lacks the later types.
- **Fix:** A typed undo adds the types of the object's last existing version to the restored header. If the undone commits
  changed the object and then deleted it, that version takes one more round trip.
- **Failed first:** The feed still omitted that last case, because the version before the undo is absent and so has no type. Now only
  a deleted object is judged by its previous version.
- **Rejected:** Letting the feed load the previous version of every object of another type. That doubles its loads, and fails below the horizon.
- **Remains:** The byte-level `undoCommits` stores bytes unchanged, like every byte-level write.
- **Test:** `UndoTest.aFeedReportsAnObjectThatAnUndoTakesOutOfItsType`.
