# Bug 1423: many concurrent uploads of large blobs end the agent (open)

- **Found by:** a model's reading, as the remainder of [bug 812](bug-812-large-commits-end-the-agent.md), and then shown with real processes.
- **Symptom:** 64 connections each send the first 1.9 MB of a blob. An agent with 64 MiB of heap exits with `OutOfMemoryError`.
- **Cause:** A running upload holds up to about 10 MiB, which `VoteMemory` does not charge. By reading, the replies of concurrent loads have no shared limit either.
- **Fix:** None. An upload that waits for heap can wait for a stopped worker, and [bug 1310](bug-1310-small-blobs-end-the-agent.md) came from such a wait.
- **Workaround:** 10 MiB of heap for each worker that may upload at once.
- **Test:** `test_agent_uploads.py`, which is expected to fail. It passes with 512 MiB.
