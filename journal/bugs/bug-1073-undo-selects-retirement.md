# Bug 1073: `undo --since` selected a commit of `gc`, and was refused

- **Found by:** the existing test, and a model's independent test of those fixes.
- **Cause:** Two fixes met. That of bug 705 gave the retirement's commit metadata, and another took every commit with metadata for a ZODB
  transaction.
- **Fix:** A commit that writes only the retired set is judged by its label.
- **Cost:** None on the path of a load or commit.
- **Test:** `SpaceCommandsTest.undoByTimeSkipsTheCommitsOfChunksAndCollections`.
