# Bug 765: one small commit to thousands of run maps ended every server

- **Found by:** a model's independent test.
- **Symptom:** With `-Xmx256m`, a commit of one key to each of 5,000 run maps ended all servers with `OutOfMemoryError`, and again at each start.
- **Cause:** Each map created a table of 1,024 slots at the same tick. [Bug 411](bug-411-merges-exhaust-heap.md) had moved their bytes to a file, but apply kept several objects for each of the
  5.1 million, and the vote had counted none.
- **Fix:**
  1. Apply keeps unused slots and deleted OIDs as ranges, and encodes a slot when the store reads it. A slot now takes 8 bytes, in the list of invalidated OIDs. No result changes.
  2. At format level 4, a commit that has created 16,384 slots enlarges no further table. A small table only makes the next tick come sooner, so no debt accumulates.
  3. `RunEstimate` charges the vote 128 bytes for each object that it may change. A small commit shares a bound of two ticks for each map. If that does not fit, the vote reads the maps' pending
     work, and counts all of it as due. At level 3 it also counts a full table for each map, since members of 0.4 still need that heap.
  4. The objects of a write's own ticks count toward the limit on leaves, which bounds the time of apply. With nodes of 256 bytes, 10 MB of operations had held it for 20 to 30 s.
  5. A vote requires free disk space for the merges, without adding it up over commits.
- **Rejected:** Only a charge of about 6,700 objects for each map. It would have refused commits to over 100 run maps at `-Xmx256m` and over 1,600 at 4 GiB, however small the maps,
  and the stopped cluster would have needed a larger heap.
- **Failed first:** The estimate assumed three merges in every tick. The simulation, whose servers have 256 KiB, then had a commit refused at 138 KiB. It now assumes one for every two levels, and that new runs take the OIDs of merged ones.
- **Checked:** The case saves all its commits. The cluster that release 0.4 had left stopped started with `-Xmx256m`, and had all 10 commits; `verify` found no problem in 5,150,000 objects.
  That replay took more than 10 s on a busy host.
- **Cost:** `ApplyBenchmark` with `2000 2 256 4`, alternately on a saturated host, in µs of CPU time for each key: runs 1.72, 1.55 and 1.16 in release 0.4, and 1.07, 1.70 and 1.67 with this family's fixes;
  trees 2.73, 3.32 and 3.88, and 3.28, 3.65 and 3.56. That is within the noise, and the allocated bytes differ by under 5%.
- **Mixed releases:** One member of 0.4 and two with these fixes took long keys, ticks of 40 maps and large tree commits, with either release as the primary, and then the rise to level 4.
  `verify` found the members equal after each phase.
- **Remains:** The estimate is no proof: commits that pass a validated one can start further merges, and a merge of ascending keys grows with the depth of its map. Their bytes go to the file.
  The inputs and results of pending merges are on the heap, outside the shares.
- **Tests:** `RunFormatTest.commitThatHasCreatedManySlotsLeavesTheNextTableSmall`, and `ApplyCostTest`.
