# Bug 812: concurrent large commits ended the agent

- **Found by:** a model's independent test, with real processes.
- **Symptom:** Four workers committed 100 MiB each through an agent with 1 GiB of heap. It exited with `OutOfMemoryError`, for every worker of the host.
- **Cause:** Each connection read its whole vote into the heap, and kept that beside the transaction's copy. Nothing limited their sum.
- **Fix:** `VoteMemory` charges each array before it is allocated, and the small blobs of a commit too. A request frees each record as it enters the
  transaction. A refused request is skipped to its end, so the connection stays usable.
- **The deadlock to avoid:** The protocol does not announce a vote's size, and workers of 0.4 cannot add it. So commits wait while they hold heap.
  Incomplete ones share a sixteenth of it, and one at a time may grow further. That one waits only for complete commits.
- **Rejected:** One permit for all large commits, held until the finish. A slow resource of one transaction would block the others on any heap.
- **Cost:** Commits of over a sixteenth of the heap are read one after another. One that takes up to 1 MiB takes no lock.
- **Not covered:** Each running upload of a large blob holds about 10 MiB, and each load its reply. A worker that is stopped in the middle of a large
  request delays other large ones until they raise.
- **Tests:** `test_agent_heap.py`, `VoteMemoryTest`.
