# Bug 1310: concurrent commits of many small blobs ended the agent

- **Found by:** a model's independent test of the fix of [bug 812](bug-812-large-commits-end-the-agent.md), with real processes.
- **Symptom:** Twelve workers each committed 1,800 blobs of 16 KiB through an agent with 256 MiB of heap. It exited with `OutOfMemoryError`.
- **Cause:** A commit gave up the priority in `VoteMemory` after each blob, since its next upload might take minutes. The priority permits growth beyond
  the limit, and it passed from commit to commit, so all grew together.
- **Fix:** An upload neither waits nor takes the priority. A small blob stays in the heap only if it fits the shared sixteenth. Otherwise it is uploaded
  in a chunk, as small blobs beyond a commit's first 32 MiB already were.
- **Rejected:** Keeping the priority until a chunked upload: commits that alternate small and large blobs would still grow together. Keeping it until the
  vote: one slow upload would make other large commits raise.
- **Cost:** Each blob that does not fit needs a commit of its own. One worker's 1,800 blobs took 4.5, 4.4 and 4.9 s with 256 MiB of heap, and 1.7 s in
  three alternating runs with 2 GiB, where all fit (one server, three cores of a busy host).
- **Not covered:** The 400 bytes for each upload are counted, but only the limit of one commit refuses them.
- **Tests:** `test_concurrent_commits_of_small_blobs_are_all_saved`, `VoteMemoryTest`.
