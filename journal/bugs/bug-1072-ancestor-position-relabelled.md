# Bug 1072: a client that was killed while it followed a restore could be refused for good

- **Found by:** a model's independent test of the fixes of bugs 707 and 718, with real processes.
- **Cause:** A start that reached no server saved the recovered position again, under the cluster that the file already named. The
  ancestor's position then looked like lost commits.
- **Fix:** A position keeps its cluster until a server is accepted.
- **Remains:** A checkpoint of 0.4 names no cluster. If that release was killed in the same moment, 0.5 asks for an empty directory.
- **Cost:** None on the path of a load or commit.
- **Test:** `CacheLineageTest.positionKeepsItsClusterUntilAServerIsAccepted`.
