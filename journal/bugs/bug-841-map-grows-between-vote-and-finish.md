# Bug 841: a map that grew between a vote and its finish ended every server

- **Found by:** a model's independent test.
- **Symptom:** A vote put 6,000 entries into an empty map, another client loaded 290 MB between them, and the finish ended all servers with `OutOfMemoryError`, also at each start.
- **Cause:** The vote counted the leaves of its own time, and apply held every changed node on the heap.
- **Fix:** A changed node that the cache will not take is encoded at once, into the commit's `EnvelopeBuffer`, which keeps 3% of the heap or 20 MiB and puts the rest into a file. No result changes.
  That bounds the bytes but not the number of nodes. So a finish whose vote counted nodes counts them again, and is refused if the commit exceeds a limit even without their bytes.
  The parallel first stage now also counts the whole leaves that it holds.
- **Rejected:** Refusing the finish by the full cost: it would fail this case, which is now saved. Delaying other writers during a vote: one slow client would stop a map.
- **Checked:** The cluster that release 0.4 had left stopped started with `-Xmx256m`. It had all 62 commits, and `verify` found no problem.
- **Cost:** Such a finish reads its leaves once more. A commit with a shared bound, and every commit of one phase, does not.
- **Remains:** Growth while a commit waits in the proposal queue adds uncharged nodes, at 192 bytes each. The disk space that the vote was promised is not raised.
- **Tests:** `MapVoteTest.finishCountsTheNodesOfAMapThatHasGrownSinceTheVote`, and `ApplyCostTest` for the spilled bytes.
