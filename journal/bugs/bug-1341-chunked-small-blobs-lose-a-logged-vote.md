# Bug 1341: chunked small blobs exceed the limit of logged locks (open)

- **Found by:** a model's independent test of the fix of [bug 1310](bug-1310-small-blobs-end-the-agent.md), which introduced it, with real processes.
- **Symptom:** An agent with 256 MiB of heap restarts between the vote and the finish of a commit of 6,000 blobs of 4 kB. A competitor is saved at once, and
  `tpc_finish` raises `FinishFailedError` after another resource has committed (3 of 3 runs). 5,000 blobs fail too, and 4,000 pass.
- **Cause (from reading; the threshold agrees):** A vote of over 16,384 objects is not logged. An inline blob counts as two objects. A chunked one counts as four,
  with the deletion of its upload object and the reference to its chunk. Whether a small blob is chunked depends on the agent's heap and on other workers' commits.
- **Fix:** None yet. The logged locks could omit upload objects and chunks, which is untried. The repetition also uploads each chunked blob again, with one commit
  each, which on a slow disk or network could exceed the 15 s of the locks; no run showed that.
- **Workaround:** A larger heap. The case passes with 2 GiB.
- **Test:** `known-bugs/run.py 1341`, which is expected to fail.
