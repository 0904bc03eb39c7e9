# Bug 1490: the agent's own repetition does not renew the logged locks (open)

- **Found by:** a model's independent test of the [renewal](../logged-votes.md#renewal), with real processes.
- **Symptom:** A transaction with another resource stores 20 MiB of records over a link of 1 MiB/s. The primary is killed between the vote and the finish, and the
  agent stays up. A competitor commits 15 s later, and `tpc_finish` raises `FinishFailedError`.
- **Cause:** The agent's client sends the vote again under the same commit ID, in `HeldVote.repeatVote` or `CommitOperation.handleNotSaved`. The worker waits
  in `FINISH`. It cannot send an outcome query, which would fence that ID.
- **Test:** `test_repetition_by_the_agent_keeps_the_logged_locks`, expected to fail.

## Tried: the worker repeats the vote

`experiments/worker-repetition/changes.patch` applies to the commit that added it. A vote with logged locks, at least 1 MiB of records and no blob ends with
`FINISH_IF_HELD`, so the worker repeats it and renews the locks. One run each:

| Original case | Product | Prototype |
|---|---|---|
| Failover | Fails | Saved 41 s after the fault |
| Restart of the only server | Fails | Saved 45 s after the fault |

It was left out for these reasons. The first shows in the times, and the others come from reading the code.

- The agent has usually begun its own repetition, and the worker's follows it. The vote is uploaded twice, so the 60 s cover an upload of under 30 s.
- The worker cannot tell whether its locks were logged. A vote above the limits, or on servers of 0.4, would be without locks for twice as long as now.
- The agent keeps the first repetition's bytes after `VoteMemory` has released their charge.
- It cannot cover a commit with blobs: `FINISH_IF_HELD` discards their uploads, which the agent's repetition would have reused.

## Not built

The client sends `RenewVote` while its repetition uploads, and the primary treats that as a renewal of the orphaned locks of that ID. That needs no new message and no
second upload, but changes the Java client and the server, which were frozen for the release.
