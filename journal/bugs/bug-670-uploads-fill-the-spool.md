# Bug 670: the uploads of batch jobs got other clients' edits refused

- **Found by** `bench batch --concurrent --server-jvm-option=-Xmx256m`, in which 1,209 transactions of the fleet failed.
- **Symptom.** Edits failed with `QUEUE_TIMEOUT`: "clients have a backlog for the server's spool".
- **Cause.** The primary gives each upload that a standby forwards an owner of its own, so a job's uploads took all of the spool's heap. Their other files then
  counted as the overflow that marks a congested spool, and their owners as the 8 clients of an overload.
- **Fix.** Buffers take at most half of the heap that messages may use, and only the files of requests up to 64 KiB count as congestion.
- **Measured** on five busy cores, with 100 clients at 0.2x, one run each: 374 or more such refusals before, and none after.
- **Tests.** `SpoolTest`: `backlogOfUploadsLeavesHeapToSmallRequests` and `onlyFilesOfSmallRequestsCountAsCongestion`.
